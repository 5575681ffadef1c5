# Some varied stories ended with `Lost` in place of their saved bytes

Status: fixed

**How it showed.** Of 100,000 varied stories from 81000000 on, 23 failed at `5be43909`: every reader got `Lost`, and 5 to 8 saved words were read by nobody. With the first two causes below removed,
three of the next 100,000 failed, each in a way of its own.

So we added *harsh* stories. Each keeps to a random part of the calls and faults, is longer, and may kill a node at the instant at which it is left with the only copy. They failed about seven times as often.

| cause | cure | scenario |
| --- | --- | --- |
| The verdict was forgotten, and no copy could yield though all lived. | [A poll](polls.md). | `polling::two_nominees_that_have_outbid_each_other_outlast_a_forgotten_verdict` |
| A straggler named a guessed address. It ignored the true holder, whose rank was lower, and ended as no node was silent (81003382, 81010116). | It asks every node that a trail names, and takes a holder's own word whatever the rank. A reader that is attached follows no trail. | `regrouping::a_straggler_finds_a_holder_of_a_lower_rank_than_it_has_guessed` |
| A salvage dropped its readers' destinations, and took one that had left the dead node for dead (82044729). | It keeps them. | `polling::a_salvage_waits_for_a_reader_that_has_left_the_dead_holders_node` |
| A holder that had only stragglers left demoted its overdue standby. That took effect when the standby was back, before another had a copy (82056373). | No standby is demoted then. | `regrouping::a_holder_that_has_only_stragglers_does_not_demote_its_last_standby` |
| A holder abdicated with a bid open, and dismissed its heir. The bid won, so the other standby went too. | It dismisses nobody then, and makes heirs of all its standbys. | `regrouping::a_standby_stays_though_a_bid_of_the_holder_that_has_abdicated_wins` |
| A holder that abdicated told its readers that the stream was gone. One with a call in progress ended at once. | It sends them to the standby. | |
| An earlier holder on the winner's node took an attach that was meant for the winner, so a close hung (83005291). | It has its references attach again. | |
| A straggler's search ran out just as the holder's node answered again, so no node was silent and it ended (85010342, 85094505). | It goes on for 300 ms after the last silence. | |
| Two nominees had each won one of two questions, and took the same term (85027300). | The outbid one counts a term for its own win too. | |
| A node that was cut off made a salvage, as the old holder's had been drained and restarted (85076212). | It waits until it can ask the directory. | |
| A straggler's node was paused in its search, just after the holder's had answered again. The 300 ms after the last silence ran out in the pause, so it ended on waking (917006346). | They count from the first try with no node silent, and anew after a pause. | `endings::a_straggler_that_is_paused_in_its_search_asks_again_before_it_ends` |

The seeds are those of the commits at which they were found.

**The judge** used to count words. It now also requires that no reader reads backwards, that no refused write is read, that no clean end hides a word, and that a fault explains each last error.
Every write that was saved before the first fault is owed, and every saved write if no reader has gone.

At 4021da40, 100,000 fresh varied stories, from 93000000, all passed. Of 20,000 more, from 917000000 and shortly before `3940ed2f`, one failed: the last in the table. With its cure, 20,000 from 918000000 passed.

## The stories from 930000000

Of 25,000 of each of the four kinds, one lost bytes, and five had an error with no fault. In those five, frames had been held up for minutes.

| cause | cure |
| --- | --- |
| A reading end lay in a message whose process was in doubt. The message was readdressed to a term that never began, and a straggler's address is not corrected. Its carrier found the holder, but its receiver preferred the higher rank, knew no other node, and ended. The holder took the seat for attached, so it never asked (930013915). | A later keeper remembers the node that the earlier one named. |
| A poll waited for a node that was only slow. That counted as an arbiter's outage, so the stream refused calls, and a write ended as unknown (930004516, 930012661, 930013041, 930015367). | A poll is late only if it waits for a node that is out of touch. |
| A standby that lost to its holder left a tombstone with the next term. The holder had swapped away within its own, and answered that nobody needed the tombstone. A reader that still named that node became a straggler (930016475). | It answers with its own tombstone's floor. |

Tests: `stories_that_have_failed_pass`, which a change to the mesh can give other runs; and for the first, `an_end_whose_message_has_a_guessed_address_still_knows_its_carriers_holder`.

Of the next 100,000, from 931000000, three failed:

| cause | cure |
| --- | --- |
| One node of four was drained, and one had been paused since before the holder's started. So the holder took the cluster for one of two, went on alone in a cut, and died (931017090). | Drained nodes count while they are on the roster. |
| A reader waited at an outbid holder, whose verdict was forgotten. The nominee lay dormant and never bid, so the reader was refused for ever, beside a salvage of its bytes (931014687). | A dormant nominee bids once that holder's node answers. |
| Three copies outbid each other for 12 s under changing cuts, and two nominees took the same term (931004065). Each copy counted terms from the verdicts that it happened to hear. | A standby's ticket now holds the term that it would take, so every verdict carries it, and an outbid copy starts from there (`no_two_nominees_take_the_same_term`). To tell two nominations on one node apart had only moved the clash to another pair. |

With the two cures, 20,000 stories from 932000000 passed.
So did 100,000 from 944000000, at `97231865`.
