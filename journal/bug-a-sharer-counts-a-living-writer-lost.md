# A sharer counts a living writer lost

Status: partly fixed

**How it showed.** A writer's node stood still for 3 s. As it woke, a sharer of its stream, or the holder, was cut off for 2 s. Neither fault lost anything, and the writer went on and closed. The sharer on the node that was
cut off read every byte, and then `WriterLost`.

**Cause.** The [holder had warned](bug-a-second-fault-delays-an-error.md) the sharer, whose node then missed the writer's for 4.4 s in all. With no answer from the holder it counted the loss itself, and for good.

**Fix.** What a sharer has counted itself is kept apart. Only the holder's count decides how the stream ends.

**Left.** Until that end the sharer's status shows the loss, and a wait for one has returned, so `run` reports it. At the five seconds that sharer sees just what it would if the writer had died, which must be reported.
The status could be put right once the cut has healed. But a holder that has just taken over names no suspects either, so that needs a new word from the holder, and there was no time for it.

**Tests.** `late::a_loss_that_only_a_sharer_has_counted_does_not_spoil_a_clean_end`. Expected to fail: `late::a_sharers_status_shows_no_loss_of_a_writer_that_goes_on`.

**Cost.** None.
