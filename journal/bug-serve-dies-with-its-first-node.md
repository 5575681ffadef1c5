# All of `serve` died with its first node

Status: fixed

**How it showed.** When the node of the first address died, `serve` exited, and its other doors and all its workers went with it.

**Cause.** `serve` is a process on that node, and its workers die with it.

**Fix.** It becomes a process on another node of its machine, opens every address again, and starts new workers.
The first attempt worked only under `up`. Elsewhere a node that is dead still seemed to take a connection, by way of a tunnel, so `serve` asked it for a door and gave up.
Now each address is tried on every node that answers, and one that none can open is reported and does not take the others with it.

The old workers still died then, and so did connections that used neither that node nor its door. A worker cannot tell the death of that node from `kill -9` of `serve`, with which it must die.
To let it finish its connection would have left it running after such a kill, and without a standard error. So `serve` now has a *deputy*: a second connection of its own, to the node of another door,
which shares the workers' lines and their standard error. A kill ends both, and the death of a node only one. `serve` then goes on as the deputy, and appoints another if it can.
A deputy leaves a node that is being drained. With doors on one node there is none, as every connection dies with that node anyway.

At first the deputy shared the listener too, and was appointed by the main loop. The audit showed a connection waiting for 7.7 s on a node that was cut off, since that loop was held up and started no worker there.
A sharer that never accepts would have kept connections waiting on the deputy's node as well. It now joins the listener only when it takes over, and is appointed on a thread of its own.

**An error at the exit.** After `SIGTERM`, `serve` sometimes reported that its own exit had cut the workers' standard error short, or failed because a worker had just been lost. Neither counts any more.

**Tests.** In `crates/cli/tests/programs`, `serve::serve_goes_on_through_another_node_when_its_own_dies` and the four after it, and `serve::serve_reports_no_error_of_its_own_exit`.

**Cost.** With doors on several nodes, `ps` shows `serve` twice, and the workers' standard error is a shared stream, whose writes take two round trips and wait for the arbiter after either node has died.
If the node of `serve` is only paused or cut off, for over 4.4 s, or dies while the arbiter is down, its workers are still replaced.
