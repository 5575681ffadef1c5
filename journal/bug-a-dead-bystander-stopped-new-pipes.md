# A dead bystander and a backlog stopped new pipes for good

Status: fixed

**Found by** an independent test of faults on real nodes.

**How it showed.** One of three nodes, with no process and no copy, was killed. A FIFO on the other two then had 2 MiB unread. From then on a write of 5 bytes to any new pipe on its node never returned.

**Cause.** Three things met. A third copy was recruited among all buddies, also those that had left the roster, so the dead node was asked again after each of its losses.
An unanswered offer counted the inbox's bytes against one ration for all of the node's copies. And that ration put off every copy of an inbox that is not exposed, even one that a write waited for.

**Fix.** A third copy is asked only of a node that could also make a write wait for one. The ration is now one for each link, so a slow or silent node puts off only copies that would go to itself. No copy is put off while an answer waits for it.

To count only seeds, and no offers, was the first idea. But then every inbox makes its offer in the same tick, and all the seeds go at once, which is what the ration is there to prevent.
To count an offer or a seed for some seconds only would have needed another timer.

**Tests.** `bystanders::a_dead_node_and_a_backlog_stop_no_new_pipe` and `a_silent_node_that_is_asked_for_a_third_copy_stops_no_new_pipe`. On real nodes the write now returns at once.

**Cost.** Copies that are not urgent may now share a node's own link with urgent ones that go to another node. The scenarios of `recopying::` pass unchanged.
