# A second fault delays a sharer's error

Status: partly fixed

**How it showed.** A writer's node dies. Within the next five seconds the stream's holder, its standby, another sharer or the sharer itself is paused, cut off or loses power. The sharer then heard of the writer up to 5 s after that second fault.
`crashes_during_handoffs_on_a_slow_network` met it in one run of 18: a writer's node crashed, the holder's 3.45 s later, and then the standby's. A wait for the loss took 5.6 s besides the wait for a verdict.

**Cause.** Only the holder told of a loss, and only once its standby had agreed.

**Fix.** The news is now of two kinds. That a writer is lost concerns no byte, so a reader's status and its wait for a loss need no holder. A holder that suspects a writer's node warns its readers, and the warning
moves with them. Each watches that node, asks the holder when the mesh has lost it, and counts the loss itself if no answer comes in 300 ms. A holder warns only while its standbys answer, so one that is cut off itself warns of nobody.

Fixed before: [two crashes in a row](bug-two-crashes-delayed-an-error.md), and an end or a queue that [came to a node that counted anew](bug-an-end-inherited-a-silence.md).

**Tests,** in `late::`: `a_loss_does_not_wait_for_a_slow_failover`, `a_loss_does_not_wait_for_a_verdict_on_the_standby`, `a_sharer_that_is_cut_off_does_not_wait_anew`, `a_warning_travels_with_a_sharer_that_moves`
and `a_writers_crash_is_reported_in_time_whenever_both_copies_and_the_arbiter_follow`.

**Cost.** Two new messages, and a field in `Attached` and in a sealed reader. Nothing is sent while no node is suspected. A reader's move waits while it is asking, which is under a second.
Such a writer [may go on](bug-a-sharer-counts-a-living-writer-lost.md), so a loss that only the reader has counted is now told as `CutOff`.

## What is left, and why

A read ends with `WriterLost` only after every saved byte, and that is final. In each case below the reader's node sees exactly the same, up to the five seconds, in two runs. In one the writer died, and the read is due to end.
In the other saved bytes are waiting for this reader, and to end the read would lose them. No rule can be right in both, and the bytes win.

| second fault | the other run | test, in `known::` |
| --- | --- | --- |
| The holder falls silent. | The writer was back just in time and saved more, which the standby has. | `a_loss_waits_for_a_holder_that_fails` |
| The standby falls silent. | It is the holder that is cut off, and the standby has taken over and saved more. | `a_holder_awaits_a_verdict_before_it_reports_a_loss` |
| The reader is cut off. | The writer was back just in time and saved more, and the cut heals a moment later. | `a_sharer_that_is_cut_off_waits_anew` |
| A sharer falls silent with a grant. | It is only paused, and exits before it has the grant, which goes back to the queue. | `an_ending_awaits_the_loss_of_a_sharer` |

In the first two the answer comes with the failover, whose round trips can be made to outlast whatever is left of the five seconds. A writer waits in the same way for a standby that may have a reader.

That argument is about the final error. A read could be refused in time with one that is not final. That was weighed and not built, since neither kind of refusal would help:

- `CutOff` tells the program. But it ends the input of an unmodified program, and of any that stops at its first error. Such a reader would lose the saved bytes that it now gets a few seconds late. And in the other run of the third row
  it would break a stream that two short faults leave whole, which `late::a_loss_that_only_a_sharer_has_counted_does_not_spoil_a_clean_end` forbids.
- A refusal like that of the wait for a verdict is repeated in silence for stages and doors, so they would hear no sooner. A library's caller would be told to try again, which says less than its status does already.

The wait for a verdict has no end, and so must be announced. This one ends within 5 s of the second fault. A write that has reached the holder cannot be refused whole at all.

A status is still late if the second fault comes before the warning, and cuts the reader off or takes both copies. After a crash that leaves no gap, since a broken link is suspected at once. After a loss of power or a cut it can take 2 s,
and the error up to 6.5 s. To tell readers of every writer's node at all times was built, and closes that gap. But a reader that is merely cut off then reports healthy writers lost, also in the wait of limit C, which it would otherwise
come through unharmed. A wrong answer after one fault is worse than a late one after two, so it was taken out.
`late::a_sharer_that_is_cut_off_before_the_warning_does_not_wait_anew` is expected to fail.
