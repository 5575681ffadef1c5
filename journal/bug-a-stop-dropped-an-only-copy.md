# A node's stop dropped an only copy

Status: fixed

**Found by** an independent test of the operator's tools, 2 of 2. In a cluster of three with one node cordoned and one crashed, SIGTERM stopped the third at once, with a job's only copy. A review of the defaults found that the shipped unit also killed a node after 90 s that was waiting for just that reason.

**Cause.** "No other node is open" stood for "the whole cluster is stopping".

**Fix.** While any other node stays, even cordoned, a node that would lose saved bytes waits. The unit has no timeout of its own: the daemon bounds its stop by `drain-timeout`.

**Test.** `operators::sigterm_keeps_a_jobs_only_copy_beside_a_cordoned_node`. The unit was not tried under a real systemd.

**Cost.** `systemctl stop` can wait for as long as the node has such bytes. A second SIGTERM ends that.

**What is left.** The last living node of a cluster still stops at once, since it cannot tell that from a stop of all.
