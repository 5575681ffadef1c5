# A copy that was out of date told sharers that their stream was lost

Status: fixed

**How it showed.** On real nodes, an empty pipe's standby went deaf, with a sharer on its node. That sharer's claim still reached the holder, which replaced the standby, saved a write and granted it.
The sharer got a final `Lost` after 4.4 s, and nobody read the bytes. The simulator did the same in 20 runs of 20.

**Cause.** A standby that went with no bytes told all who had turned to it that no other node had any either. But its copy was empty only because it was stale.

**Fix.** That word is deleted. The references hear only that this node has nothing, so a reader goes back to its silent holder, and gets `CutOff`.
To keep `Lost` for a holder that has restarted would not do, since that may have handed the stream on.

**Cost.** If the holder of an empty stream dies while the arbiter is down, its sharers get `CutOff` until it is declared dead, as limit J says, and cannot move until it restarts.
Two scenarios expected the final error, and were changed: `no_verdict::a_stream_with_no_saved_bytes_does_not_wait_for_a_verdict`, and `found::bystanders::a_holder_learns_of_a_reader_that_has_left_in_search_of_a_later_term`.

**A second case** came from seed 1420000953. A deposed holder with no saved bytes told the readers on its node "gone", and they knew of no other node. It now names the winner first.

**A third case** was an empty *holder* that had lost its standby and got no verdict. It told its ends `Lost`, and its trail said that the stream had ended there. No run had lost a byte to that, but a scenario does:
the standby wins, saves a write before it has given those sharers up, and its own reader closes. Now such a holder names the silent standby to every reader, and its trail leads there.

The first try let the trail lead to the likeliest heir. That was a standby which the holder had just recruited on its own side, and a read waited at it for over 5 s, for the same verdict. So an empty holder that gives up dismisses the standbys that it reaches.

The cost is as above, now also if it is the standby that dies: `CutOff` until it is declared dead. The first of those two scenarios, and `found::holders::a_move_does_not_put_off_the_error_of_a_holder_that_cannot_go_on`, expect that by the same deadline.
`late::a_warning_that_was_taken_back_loses_no_writer` looks at the status once the sharer has ended, since one that is cut off always shows a lost writer.

Tests, in `stranded::`: `a_sharer_beside_a_deaf_and_empty_standby_gets_the_bytes_that_were_granted_to_it`, `a_reader_beside_a_deposed_holder_is_only_cut_off_from_the_winner`.
Of the third: `endings::the_sharers_of_an_empty_holder_that_gets_no_verdict_can_read_what_the_winner_saves`.
