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
