# A second fault delays a sharer's error

Status: partly fixed

**How it shows.** A writer's node dies. Within the next five seconds the stream's holder, its standby, another sharer or the sharer itself is paused, cut off or loses power. The sharer then hears of the writer up to 5 s after that second fault.

**Cause.** Only the holder tells of a loss, and only once its standby has agreed and no grant can come back.

**Fixed so far.** [Two crashes in a row](bug-two-crashes-delayed-an-error.md), and every case in which an end or a queue [came to a node that counted anew](bug-an-end-inherited-a-silence.md).

**What was tried for the rest.** Each cure was built in the tree with datagrams, before the present failover, and each pays for a timely error with something worse.

| cure | what it costs |
| --- | --- |
| The holder forewarns its readers of a suspected writer, and they act alone if the holder is silent too. | A reader that has only been away reports a writer lost that goes on, and that is final. Limited to a silent holder, it still misses a cut that comes before the suspicion. |
| Waiting readers get `Lost` when the standby is silent as the news is due. | The standby may have taken over and saved more bytes for them. |
| The ending does not wait for another sharer's unconfirmed grant. | If that sharer dies, its bytes would have gone back to the readers that have now ended. |

Saved bytes and true answers were put first, so none was kept.

`crashes_during_handoffs_on_a_slow_network` met it in one run of 18: a writer, the holder and the standby crashed within 5 s, as did most of the arbiter. The error took 5.6 s besides the wait for a verdict.

**Tests,** expected to fail, in `known.rs`: `a_loss_waits_for_a_holder_that_fails`, `a_holder_awaits_a_verdict_before_it_reports_a_loss`, `an_ending_awaits_the_loss_of_a_sharer` and `a_sharer_that_is_cut_off_waits_anew`.
