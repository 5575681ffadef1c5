# A node with two copies of a stream took it over twice

Status: fixed

**How it showed.** Found by the simulator's sweep, in a siege: two nodes held one stream in one term. The second had a queue of seconds before, and would have given bytes again that had been read.

**Cause.** A holder failed while it had two standbys. The one that lost kept its copy for the second round, and the winner also made that node its new standby. Then the winner died.
The new copy won and went on, and the stream moved to another node. The old copy asked the same questions later. A verdict names only a node, so it took the other copy's win for its own.

**Fix.** A node that takes a stream over drops its other copies of it. It also accepts no new copy from a holder of an earlier term than one that it holds, or knows to have begun.

**Test.** `found::copies::a_node_with_two_copies_does_not_take_over_twice`. The second rule was added by reasoning, and has no test of its own.

**Cost.** A holder whose copy is refused so needs a verdict to go on.
