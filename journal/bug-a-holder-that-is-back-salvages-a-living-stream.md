# A holder that was back made a salvage of a living stream

Status: fixed

**How it showed.** Found by the simulator's sweep, in seeds 5071500479 and 2090001798. A holder was paused or cut off, its standby took over, and the arbiter forgot the verdict.
When the holder was back, `recover` on its node gave bytes that another sharer read. No node had died.

**Cause.** The holder was told only that its standby's copy was gone, which with no verdict is the case for a salvage. The winner said more only once it had won both rounds, and only while its node had no mirror of the stream.
A holder that had lost both rounds kept nothing to tell its own new standby. And a standby with a straggler waiting refused its holder's seed, though it had agreed to that reader's loss.

**Fix.** A standby that has taken over says so, and that does for a forgotten verdict. A node that knows of a later term tells every copy that asks or feeds it, before anything else.
The loser of both rounds remembers that for its standbys. A standby refuses only a loss that it has not agreed to.

Seed 5071500219 was a mistake of the simulator's record. Bytes that a borrower had given back, with no answer, counted as its own even when they were later recovered as never delivered.

**Tests.** In `salvaging::`: `a_holder_that_wakes_makes_no_salvage_of_a_stream_that_has_moved_on`, `a_holder_makes_no_salvage_beside_a_standby_that_has_won_one_round`,
`a_holder_that_has_lost_both_rounds_remembers_so_for_its_heir` and `copies_that_meet_again_serve_a_straggler_that_has_waited_at_the_standby`. For the record: `loans::bytes_that_went_back_unanswered_are_recovered_as_never_delivered`.

**Cost.** The protocol has changed.
