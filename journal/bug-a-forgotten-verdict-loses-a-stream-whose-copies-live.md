# A forgotten verdict lost a stream though no node had died

Status: fixed

**How it showed.** Found in the simulator, by random stories of one shared pipe with pauses, cuts, moves, closes and an arbiter that forgets. In 13 of 2,000 the readers got `Lost` and could only recover the saved bytes,
or one recovered what another read. Limit C allows that only if a copy is dead.

**Causes and fixes.**

- A holder swapped, the handover was lost, and one of the two nodes won a round against the other. With no second verdict the winner asks the old holder to yield, and neither node had one.
  A winner now sends its unanswered handover first. And a node whose swap is unanswered gives its copy up to a standby that has missed that swap and won.
- A holder that waited for a verdict lay dormant for its stragglers only if its last reader was lost. If that reader closed, it gave up, and left the bytes to standbys that had no verdict either. It now lies dormant after either ending.
- A winner of one round left the bytes to its own new standby, if the last reader waited there. That one cannot ask the old holder to yield, and made a salvage. The winner now stays until the old holder has yielded.
  At first it slept meanwhile, and so waited for ever for an old holder that was dead.
- A standby whose readers were all stragglers made a salvage though another standby might yet inherit. It now waits, and asks to inherit, like one that has readers.

**Tests.** In `salvaging::`: `the_winner_of_an_unanswered_swap_needs_no_second_verdict_once_the_two_meet`, `a_holder_whose_last_reader_closes_keeps_its_copy_for_a_straggler`,
`a_winner_that_has_lost_its_readers_waits_for_the_old_holder_to_yield` and `a_winner_that_has_lost_its_readers_leaves_a_salvage_if_the_old_holder_is_dead`.
On real nodes, in the clients' `salvaging::`: `saved_bytes_are_read_if_the_other_copy_was_only_paused` and `saved_bytes_are_recovered_once_if_the_other_copy_is_dead` hold limit C from both sides.

**Cost.** Such copies stay until the silent node is back or has restarted, and hold up a drain meanwhile.
