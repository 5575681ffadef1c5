# A sharer counts a living writer lost

Status: fixed

**How it showed.** A writer's node stood still for 3 s. As it woke, a sharer of its stream, or the holder, was cut off for 2 s. Neither fault lost anything, and the writer went on and closed. The sharer on the node that was
cut off read every byte, and then `WriterLost`.

**Cause.** The [holder had warned](bug-a-second-fault-delays-an-error.md) the sharer, whose node then missed the writer's for 4.4 s in all. With no answer from the holder it counted the loss itself, and for good.

**Fix.** What a sharer has counted itself is kept apart. Only the holder's count decides how the stream ends.
The sharer also asks the holder about it, on attaching and once a second, and drops its own count when that is in touch with every open writer. To have no suspects would not do: a holder that has just taken over has none either.

**What no fix can do.** During its cut that sharer sees just what it would if the writer had died, which must be reported within 5 s.

**`run`** reported a loss as soon as that wait returned, and exited with 125 though every byte arrived. A stage now waits for a *confirmed* loss: one that the holder has counted, or its own parting from the stream.

**A library's wait for a loss** still returned, and its status showed the loss during the cut. To drop the sharer's own count would cure that, but the same wait would be late, and silent, when the writer has died.
To make the count true, by giving the writer or the sharer up, would break a stream that is whole. So both calls now fail with `CutOff`, at the moment at which they reported the loss. That says all that the sharer knows.
They may be tried again, and work once the holder has spoken.

**Tests.** `late::a_sharers_wait_for_a_confirmed_loss_outlasts_a_writer_that_goes_on`, `late::a_loss_that_only_a_sharer_has_counted_does_not_spoil_a_clean_end`, `late::a_sharers_status_shows_no_loss_of_a_writer_that_goes_on` and
`late::a_new_holder_does_not_take_back_the_loss_of_a_dead_writer`. For the refusals: `late::a_sharers_wait_for_a_loss_outlasts_a_writer_that_goes_on`.

**Cost.** The protocol has changed.
