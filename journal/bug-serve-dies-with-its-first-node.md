# All of `serve` died with its first node

Status: fixed

**How it showed.** When the node of the first address died, `serve` exited, and its other doors and all its workers went with it.

**Cause.** `serve` is a process on that node, and its workers die with it.

**First fix.** It becomes a process on another node of its machine, opens every address again, and starts new workers.
The first attempt worked only under `up`. Elsewhere a node that is dead still seemed to take a connection, by way of a tunnel, so `serve` asked it for a door and gave up.
Now each address is tried on every node that answers, and one that none can open is reported and does not take the others with it.

The old workers still died then, and so did connections that used neither that node nor its door. A worker cannot tell the death of that node from `kill -9` of `serve`, with which it must die.
To let it finish its connection would have left it running after such a kill, and without a standard error. So `serve` now has a *deputy*: a second connection of its own, to the node of another door,
which shares the workers' lines and their standard error. A kill ends both, and the death of a node only one. `serve` then goes on as the deputy, and appoints another if it can.
A deputy leaves a node that is being drained. With doors on one node there is none, as every connection dies with that node anyway.

At first the deputy shared the listener too, and was appointed by the main loop. The audit showed a connection waiting for 7.7 s on a node that was cut off, since that loop was held up and started no worker there.
A sharer that never accepts would have kept connections waiting on the deputy's node as well. It now joins the listener only when it takes over, and is appointed on a thread of its own.

Two more faults showed under partitions. Once the node of `serve` had been paused or cut off until it was given up, the workers' standard error had failed over to the deputy, and `serve` showed none of it ever after,
not even that of new workers. Those that are started together now get a pipe of their own. And a deputy whose node had been given up, or had died, was replaced only when a worker next ended. `serve` now looks every second.

**An error at the exit.** After `SIGTERM`, `serve` sometimes reported that its own exit had cut the workers' standard error short, or failed because a worker had just been lost. Neither counts any more.

**What the deputy left open.** The workers outlived a long pause of that node, but when it was back, `serve` found its own ends of their lines lost, took that for their loss, and dropped the deputy's ends.

**Fix.** `serve` is no longer a process of any node, and has no deputy. It makes a [service](services.md), whose workers outlive their leader and report to the next.
What tells `kill -9` of `serve` from the death of a node is now a control connection, whose end only a living node can see.

**Tests.** In `crates/cli/tests/programs`, `serve::a_connection_that_does_not_use_the_node_of_serve_outlives_a_long_pause_of_that`, and `serve::serve_goes_on_through_another_node_when_its_own_dies` with those after it.
