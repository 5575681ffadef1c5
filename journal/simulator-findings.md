# What the simulator found

The core had never run before the simulator ran it. Seeds are given as they were when each bug was found: any
change to the core or to the world gives a seed another run. So each bug that a short script could reach has a
scenario in `lab/sim/tests/scenarios/found`, which was seen to fail without its fix. A dash means that only
seeds cover it. This is about the core with countdowns; [seed-sweep.md](seed-sweep.md) is about the present one.

| seeds run | failed | |
| ---: | ---: | --- |
| 1,000 | 221 | the first run |
| 10,000 | 169 | |
| 10,000 | 19 | |
| 50,000 | 101 | |
| 60,000 | 12 | |
| 1,000,000 | 301 | after faults were aimed at more kinds of frame |
| 1,000,000 | 118 | |
| 1,000,000 | 45 | |
| 1,000,000 | 36 | |
| 1,000,000 | 32 | |
| 1,000,000 | 28 | |
| 1,000,000 | 18 | after the causes of those 28 were cured |
| 1,000,000 | 0 | seeds 0 to 999,999, whose failures had been cured one by one |
| 1,000,000 | 9 | from 7,000,000, never run before |
| 1,000,000 | 6 | from 8,000,000, never run before |

The counts include the checker's false alarms and the world's own mistakes. Those are in the commits whose
subjects start with `checker:` and `test:`.

## Wrong answers and lost data

| seed | what happened | scenario |
| --- | --- | --- |
| 330 | A move was settled before the mirror had the writes of a writer that joined its reader. | `a_writer_that_joins_its_reader_…` |
| 6760 | An outbox let go of a write whose reading a failover could undo. | `an_outbox_keeps_a_write_…` |
| 46204 | References in a message changed keepers before the standby had the message. | `a_message_that_the_standby_lacks_…` |
| 46958 | A writer inside a grant to a lost reader was closed cleanly, so a crash looked like an end. | `a_writer_that_went_to_a_lost_reader_…` |
| 2688 | A thaw and a lapsed claim both renewed one accept, and the second connection vanished. | `an_accept_that_a_thaw_…` |
| 231860 | A claim that came again after its grant was forgotten was granted twice, so two sockets shared a reference. | `a_claim_that_comes_again_…` |
| 2591 | A read gave the end of the stream after it had given `Lost`. | – |
| 102 | A writer in a message got `Lost` when its reader had closed in order. | `a_writer_that_was_in_a_message_…` |
| 3359 | A deposed holder reported a living writer lost. | `a_deposed_holder_does_not_…` |
| 819507 | A deposed holder told a FIFO's writer that it was broken. The writer left, and the successor reported it lost. | `a_writer_that_closes_beside_…` |
| 278486 | A writer that had left answered a deposed holder as if it were lost. | `a_writer_that_has_left_…` |
| 10497 | A name was in use by the caller's own earlier try. | – |
| 7974 | A name was released while one of several sharers was still on its way. | `a_name_is_kept_until_…` |
| 6719 | An opening made after an outage of the arbiter blamed the arbiter. | – |

## Errors without need

| seed | what happened | scenario |
| --- | --- | --- |
| 216 | One lost datagram brought suspicion, a bid and the loss of a mirror. Overdue signs are now chased on the link. | `one_lost_sign_…` |
| 582 | A node that had been slow was shunned even when it was the only possible mirror. | `a_node_that_was_slow_…` |
| 113350 | So were nodes that had left the roster. | – |
| 535345 | Across a one-way cut, a standby with no reader won the inbox from the node that had them all. | – |
| 11093 | A link that broke during a demotion needed the arbiter. | `a_link_that_breaks_…` |
| 27965 | A duplicate's seat ran out while it waited for a standby. | `a_duplicate_keeps_its_seat_…` |
| 698 | A reference came out of a message with a stale address. | `a_reference_that_comes_out_…` |
| 28808 | A lookup did not ask its own node. | `a_reference_finds_an_inbox_…` |
| 21649 | A late attach brought back a reference that had left. | – |
| 4488 | A half-made opening was not closed in order. | – |
| 5551, 2322 | A connection or a descriptor that arrived during an exit was lost and not closed. | `…_during_an_exit_…` |

## Hangs and late errors

| seed | what happened | scenario |
| --- | --- | --- |
| 625117 | A write that had been sent was not sent again for lack of credit, so it could be neither timed out nor cancelled. | `a_write_that_was_sent_before_…` |
| 646988 | Two inboxes that carried each other's readers changed places for ever, and their writers hung. | `two_inboxes_that_carry_…` |
| 9683 | A write waited for a mirror after its reader was gone. | `a_write_stops_waiting_…` |
| 29932 | A move put off the error of a holder that could not go on. | `a_move_does_not_put_off_…` |
| 11975 | A reader that moved while it left was never told that it had. | `a_reader_that_moves_while_…` |
| 4847 | A target that gave way and then won waited for a dead source. | `a_target_that_gave_way_…` |
| 4036 | A connect lost its timeout while it joined. | `a_connect_that_runs_out_…` |
| 35253 | A parked call's time stood still. | `the_time_of_a_call_…` |
| 9, 1497 | The search for a name's inbox had no end. | – |
| 59422 | A keeper that had been succeeded was never told. | – |
| 41609 | A connection lived on an old hope of a listener. | – |

## Leaks

| seed | what happened | scenario |
| --- | --- | --- |
| 172 | A lost abort kept a target's reservation for 700 s. | `a_target_lets_go_…` |
| 24 | Readers that lay in each other's queues were never freed. | `a_pipe_whose_only_reader_…` |
| 1338 | A mirror stayed for ever if its holder never learnt of its demotion. | `a_mirror_whose_holder_…` |

## Names, connections and bids, in the tail of a million

| seed | what happened | scenario |
| --- | --- | --- |
| 971930 | A claim that sat out a cut was granted after its station had given it up. It now quotes the connector's own clock: its maker's would need a skew, which a greeting held up by the same cut spoils. | `a_claim_that_its_station_…` |
| 330554 | Every desk's *latest* word was "nobody", though never at one time, because the sharer was changing desks. | `a_sharer_that_keeps_changing_desks_…` |
| 104218 | A sharer came to a station that was fading, whose desks forgot it before its next sign-in. | `a_station_that_was_fading_…` |
| 454460 | A sharer that had just moved signed in at two dead desks. Its own node now comes first. | `a_sharer_that_arrives_beside_…` |
| 64906 | A join revived a listener that had closed since its name was resolved, beside a new one of that name. No fault was needed. | `a_listener_that_closes_while_…` |
| 433133 | A connection that waited in its backlog kept a move from ever finding quiet. | `a_waiting_connection_does_not_…` |
| 390978 | A parked opening's countdown stood still while its process was sealed. | `the_countdown_of_a_parked_…` |
| 351441 | Each move gave an overdue connection a whole new try. | `a_process_that_keeps_moving_…` |
| 431546 | A holder that heard nobody outbid its standby. | `a_holder_that_hears_nobody_…` |
| 507607 | A standby outbid the holder that had the readers. | `a_holder_outbids_…` |
| 2146 | Two attaches that had both sat out a cut restarted their seat's countdown. | – |

The two bids remain races, made lopsided: an arbiter that is slow to one rival can still turn them. And an accept
whose claim went to a dead node still waits out the deadline before it takes another connection.

## One that the simulator could not see

`crashes_during_handoffs_on_a_slow_network` failed once, on a busy machine and before its first fault: two of eight workers that
raced to found a listener got `ArbiterUnavailable` after 3 s, while the other six went on. After one unanswered try, `Listen` took any
binding for the remains of that try, and blamed an arbiter that was answering. The simulator loses answers only in a fault, and a fault
excuses that error. An opening now remembers what it proposed (`a_name_that_another_has_is_in_use_…`).

The run's history was not kept, so this cause is inferred from the code and the report. So is the first lost answer: probably etcd took over a second.

## The tail, cause by cause

Twenty-eight seeds of the million still failed on `c64fbe2`. All were traced and their causes cured. Each further million then showed
others, at about one seed a cause, so the work went round: sweep, trace, cure. None of these had a wrong, repeated or missing byte.

**Wrong answers, and a lost process.** Those marked * needed no fault, or none that mattered.

| seed | what happened | scenario |
| --- | --- | --- |
| 209392* | Each move renewed a connection's trust in a remembered listener, so it was refused by one that had long lost the name. | `a_process_that_keeps_moving_is_not_refused_…` |
| 38118* | The same, through a desk that had missed a sharer's leaving. | `a_desk_that_missed_…` |
| 2646998* | In a swap, the old holder released a datagram socket's name before the arbiter had counted the new one. `connect` got `NoSuchName`. | `a_name_has_a_keeper_…` |
| 281292* | A target looked only at the first thing that was unsettled, so it sat out two deadlines in a row and the move was `Unconfirmed`. | `two_deadlines_in_a_row_…` |
| 993878*, 1238199* | A proof of both directions went stale while signs still came. One seat was lost, and one move refused, for a dropped datagram. | – |
| 293780* | An inbox that was shared no more never took its forewarning back, and the writer gave up. | `a_forewarning_is_taken_back_…` |
| 517420* | A write was reported saved though its reader's close had dropped it before it had a second copy. It is now refused. | `a_write_that_is_dropped_unread_…` |
| 691879 | A `Listen` whose answer was lost proposed a second listener, though others had joined the first. | `a_listen_whose_answer_was_lost_…` |
| 539096, 721453 | The standby was demoted as the last reader left, before the writers had heard. They got `Lost` for `BrokenPipe`. | `a_writer_hears_of_a_broken_pipe_…` |
| 1789570, 1261244 | A standby that had taken over confirmed writes with no reader on its node. | `a_successor_that_no_reader_…` |
| 1853206 | An opening that was given up counted as a lost writer. It now withdraws. | `a_writer_whose_opening_…` |
| 139995 | A handover that sat out a cut made a second holder, which took its standby for just heard and reported a living writer lost. | – |
| 487683 | A source woke, read an old `Ready`, and sealed for a target that had long been dead. With the question's era gone, that lost the process. | `a_source_that_wakes_…` |
| 38096, 1278694, 1578489 | A node was drained and switched off while only it could end a doubt that the arbiter had forgotten. That lost the process. | `a_target_is_not_drained_…` |

**Errors without need.**

| seed | what happened | scenario |
| --- | --- | --- |
| 293362 and six more | A connector moved away while a cut held up its grant. Its move now waits for the first attach. | `a_connector_does_not_leave_…` |
| 111434, 868885 | A new FIFO was joined from elsewhere, or left by its writer, before it had a standby. | `a_new_fifo_has_a_standby_…` |
| 121932, 765736 | A FIFO without a reader stayed on a node that everyone had left. | `a_fifo_without_a_reader_…` |
| 654783, 942444, 918664 | Both ends had moved, and their three shards were out of reach. Near its deadline a search now asks eight. | `ends_that_have_both_moved_…` |
| 991389 | A roster that was being filled again cost a node all but three of its possible mirrors. | `a_roster_that_the_arbiter_lost_…` |
| 2846920 | After the loss of a zone, its dead nodes were tried in turn for ever before a living neighbour. | `a_mirror_is_sought_nearby_…` |
| 826132 | A ticket that sat out a pause passed for the answer to a later offer. | `a_ticket_that_sat_out_…` |
| 1906454 | An old tombstone led openers of an ended FIFO to a node that had been switched off. | `a_fifo_that_came_back_…` |
| 278528 | A draining holder handed a FIFO without a reader to a node that its writer could not reach. | `a_drain_leaves_a_fifo_…` |
| 279226 | A deposed holder's other standby kept the name until it had lost a bid of its own. | – |
| 306526 | A successor's carried readers attached to the holder that it had deposed. | – |
| 706293 | A forewarning was taken back 200 ms after a new reader had joined. | – |

**Late errors and hangs.** Nearly all have one shape: something old was taken for new.

| seed | what happened | scenario |
| --- | --- | --- |
| 808393 | Word of a successor restarted the countdown of a reference beside the deposed holder. | `word_of_a_successor_…` |
| 232750, 81985 | The first sample of a peer's clock had sat out a pause, and made all its times look fresh. | `a_greeting_that_sat_out_…` |
| 1522650 | So had one that waited for a dial. | – |
| 550625, 985116 | A writer that missed the push was vouched for by a node that no longer had the inbox. A redirect now says since when. | `a_writer_that_missed_the_push_…` |
| 816681 | A node that counted as busy after a pause revived countdowns that had run out in it. | – |
| 292349 | A receipt that waited for a failover restarted the countdown of what its write had passed. | – |
| 439817 | A lead outlived its connector at a desk, and the claim that it drew got a whole deadline. | `a_lead_that_outlives_…` |
| 916036 | A reference was sealed between running out of time and the tick that would have said so. | – |
| 96015 | A source that woke in mid-move first caught up and then probed its target, so an error came 0.55 s after the waking. | – |
| 1104780 | Two inboxes changed places for ever again, because a third reader kept them from tossing their coin. | – |

A dash here means that a short script was tried and passed without the fix too, or that none was found.

**The checker was wrong** in more than a dozen ways, each now with a planted history on either side of the line (the commits start with `checker:`). Most
were a node without a second one: news of a restart takes a second and needs the arbiter. The rest: a standby cut from the arbiter, a process
taken for dead before its seal, a close parked in a move, a sharer frozen in one, a name that outlives its listener, a child that stood still with
its parent, a write confirmed after its reader had closed, a frozen copy that died with its node, a FIFO's reader that did not look between two writers,
a stream that had gone round a cut, and a failed open that counted as a reader.

**What was tried and dropped.** To keep the name through a swap, the old holder first lingered as after a move. One lost `NameKept` then kept an ended
FIFO's name for 4 s, and openings failed (1 seed in 20,000). Now the new holder keeps its standbys until the arbiter has answered it. Sealing only for a
target that is in touch refused 213 moves in 30,000 seeds, as an idle link carries no signs; the move's own start now counts as touch. And a redirect's
`since` first came from any tombstone, also one older than the reference's hint: 35 failures in 20,000.

## What is left

On `0dafe48`, seeds 0 to 999,999 (119,828 calm, 200,963 brief, 679,209 harsh) took 6,157,185,704 steps and **none failed**. But every failure among those
seeds had been cured in turn, so that is no estimate of the rate. Two millions that had never been run are: **9 failed** from 7,000,000 (on `2183910`, one
small change earlier; all nine fail on `0dafe48` too), and **6** from 8,000,000. None has a wrong, repeated or missing byte. None is cured.

| seeds | what happens | whose fault |
| --- | --- | --- |
| 8374757 | After a pause of 1.47 s and a failover, the inbox is handed back. A new duplicate's attach is evicted there, and the descriptor is `Lost`. **No fault excuses it.** | the core |
| 7952929, 8315588, 8468251, 8566965 | A move is refused with `PeerUnreachable` a second or less after a drained node was switched off. The source seems still to name that node as a peer. | the core |
| 7170955, 7376007 | A move is refused with `TargetSilent`, some 5 s after the last fault healed. | not traced |
| 7664754 | `NoSuchName` while a sharer's new node registers the name. One of the two nodes is cut from the arbiter. | not traced to the end |
| 7221005, 8216322, 7994885 | `WriterLost` or `Unknown`, under several overlapping cuts that the checker does not connect to the stream. | not traced |
| 8687661 | A write waits a second, over 5 s after its last reader went. Its process moves all the time. | not traced |
| 7489713 | Three writers are counted lost. They were on their way from a node that lost power. | probably the checker |
| 7985338 | A FIFO's reader waits for a living writer, which the checker takes for lost. | probably the checker |
| 7682422 | "Bytes that nobody wrote". After a thaw, a spawn's answer came before that of an earlier read, and the recorder had given its half-read word to the child. With the word left in place, the seed passes. | the recorder |

Five more from earlier millions still fail. In 1421020, 1977482 and 2287376 an error comes after 5.7 to 6.0 s, under several cuts. In 1307305 an inbox is
handed to a node as it loses power, with the arbiter down. In 2392369 a holder finds no standby among six partitions. Both end in `Unknown`.

The clean million reached all 54 marks. The rarest:

| mark | count | mark | count |
| --- | ---: | --- | ---: |
| `OutboxRetired` | 15,405 | `CycleCollected` | 41,072 |
| `QuestionRefused` | 28,574 | `HolderGaveUp` | 57,493 |
| `GrantSetAside` | 32,018 | `SourceWon` | 78,914 |
| `HolderDeposed` | 33,968 | `StandbyLost` | 81,272 |
| `GrantRejoined` | 38,309 | `TargetWon` | 85,317 |

On the same commit `cargo test -p driftline-sim` passes: 197 scenarios, of which eight enumerate 26,353 cases of one fault at one step.

The core changed once more (`637b705`). On `dcfb989`, which has that change, seeds 0 to 999,999 pass again, and so do the 199 scenarios. The other two millions were not repeated.

## Fixes that made bugs

Four did at first. Making a writer that has left answer pushes made it report itself lost (278486).
Keeping a deposed holder from reporting losses left it
unsettled for ever (18595). Telling a moving reader at once that it had left could be undone by a failover
(124358). Closing what arrives during an exit hung the exit when that was a listener (250742).

In the tail, four more did, at one to four seeds a million each, so that only the next million showed them. A withdrawn writer that had already
closed un-ended its FIFO (831533, `a_fifo_that_ended_with_an_opening_…`). Refusing a dropped write closed what it had passed, and that close could find no
inbox and get no answer (824763, 492220). Proposing the same listener again let an earlier try's release undo it (1037930). And distrusting a stranger's
clock threw away what the seat's old node had proven (437471).

Several of the worst bugs have one shape: a holder acted on something that its standby did not yet have. Such acts
now wait in `inbox/replication.rs`, as held answers or as sequels. Anything new that a holder tells the outside
should be assumed to belong there.
