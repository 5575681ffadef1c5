# A stale address puts an error off

Status: open

**How it showed.** A writer's move is in doubt while its reader moves to a node that dies. The reader's former node fails a second later. The writer's error comes 4.4 s after the second fault.

**Cause.** The sealed reference missed the new address, and so waits for the loss of the node that it still names.

**Fix.** None was tried, for lack of time.

**Test.** `found::open::a_loss_is_in_time_for_a_process_that_was_in_doubt_while_its_peer_moved_and_died`, which is expected to fail.

**Cost.** None.
