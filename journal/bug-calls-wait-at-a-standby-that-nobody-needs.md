# Calls waited in silence at a standby that had nothing to keep

Status: fixed

**How it showed.** Seeds 51024984, 51099347, 51257456 and 51346729: a call waited for as long as the arbiter was away, and was not told why. In 51078448 a straggler's read did so at the holder.

**Cause.** A standby gave up without a verdict only if its holder's node was *lost*. If that node said instead that the inbox was gone from there, the standby asked the arbiter for ever, and
so waited the references that had turned to it. And a holder told only its seats of a wait, not those whose seats it had just taken away.

**Fix.** Such a standby goes after 2 s without a verdict, or when its holder's loss would have had it go, if it has no bytes or knows that the inbox has gone on without it.
A holder also tells those whose last answer it holds back.

A standby also gave up as much as 250 ms late, since any tick in between forgot the time that it had asked for. That put the moves of seeds 51052363 and 51315509 past their five seconds.

**Tests.** In `found::waits::`: `a_reader_does_not_wait_for_the_arbiter_at_a_standby_that_was_left_behind`, `a_straggler_whose_bytes_have_gone_to_another_is_told_of_the_wait_for_a_verdict`,
`a_standby_with_no_reader_gives_up_as_soon_as_its_patience_is_over`.

**Cost.** None but that an empty stream ends with an error where it would have waited for the arbiter.
