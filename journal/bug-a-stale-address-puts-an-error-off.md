# A stale address puts an error off

Status: fixed

**How it showed.** A writer's move is in doubt while its reader moves to a node that dies. The reader's former node fails a second later. The writer's error came 4.4 s after the second fault.

**Cause.** The sealed reference missed the new address, and so waited for the loss of the node that it still named.

**Fix.** An inbox [knows where an end is prepared](bug-a-starved-node-loses-a-moved-end.md), and pushes its new address to that node too. Both the sealed and the prepared copy of the reference take it, and their nodes watch the new one from then on.

A push can still be lost to a partition. An error that is late for that reason is [a bug of its own](bug-a-fault-that-changes-puts-an-error-off.md), as in 51028920 and 51043498.

**Test.** `found::slowness::a_loss_is_in_time_for_a_process_that_was_in_doubt_while_its_peer_moved_and_died`.

**Cost.** One more frame for each end that is moving just as its inbox does.
