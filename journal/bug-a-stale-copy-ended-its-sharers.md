# A copy that was out of date told sharers that their stream was lost

Status: partly fixed

**How it showed.** On real nodes, an empty pipe's standby went deaf, with a sharer on its node. That sharer's claim still reached the holder, which replaced the standby, saved a write and granted it.
The sharer got a final `Lost` after 4.4 s, and nobody read the bytes. The simulator did the same in 20 runs of 20.

**Cause.** A standby that went with no bytes told all who had turned to it that no other node had any either. But its copy was empty only because it was stale.

**Fix.** That word is deleted. The references hear only that this node has nothing, so a reader goes back to its silent holder, and gets `CutOff`.
To keep `Lost` for a holder that has restarted would not do, since that may have handed the stream on.

**Cost.** If the holder of an empty stream dies while the arbiter is down, its sharers get `CutOff` until it is declared dead, as limit J says, and cannot move until it restarts.
Two scenarios expected the final error, and were changed: `no_verdict::a_stream_with_no_saved_bytes_does_not_wait_for_a_verdict`, and `found::bystanders::a_holder_learns_of_a_reader_that_has_left_in_search_of_a_later_term`.

**A second case** came from seed 1420000953. A deposed holder with no saved bytes told the readers on its node "gone", and they knew of no other node. It now names the winner first.

**Left.** An empty *holder* that loses its standby and gets no verdict still tells its ends `Lost`, though the standby may have won. None of them has a grant then, but writes that the winner saves later reach only the other sharers.
No run has lost a byte to that, and it has no test.

Tests, in `stranded::`: `a_sharer_beside_a_deaf_and_empty_standby_gets_the_bytes_that_were_granted_to_it`, `a_reader_beside_a_deposed_holder_is_only_cut_off_from_the_winner`.
