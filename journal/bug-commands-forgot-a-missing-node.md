# Commands forgot a node that the arbiter still missed

Status: fixed

**Found by** an independent test of the operator's tools, in two ways. After the daemons of one side of a cut had restarted, a running job "was lost and must be run again", `status --wait` gave 0 with half the nodes out, and so did `kill --from`, 3 of 3. And a machine that never returned from a power cut could not be declared dead, so a job's saved output stayed out of reach.

**Cause.** Commands went by the daemons' memory of departures, which lasts 15 minutes and ends with a restart. The arbiter misses a node until it is back or declared dead.

**Fix.** A daemon's list of departed nodes includes those that the arbiter misses. The arbiter names 16 at a time, and the next ones as those are settled; one is enough to keep a command from calling a job lost.

**Test.** `operators::a_dead_node_that_every_daemon_has_forgotten_is_down_until_it_is_declared_dead`.

**Cost.** `status` is unhealthy after a node's crash until somebody restarts it or declares it dead, where it used to recover by itself after 15 minutes.
