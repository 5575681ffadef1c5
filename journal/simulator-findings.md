# What the simulator found

The core had never run before the simulator ran it. Seeds are given as they were when each bug was found: any
change to the core or to the world gives a seed another run. So each bug that a short script could reach has a
scenario in `crates/sim/tests/scenarios/found`, which was seen to fail without its fix. A dash means that only
seeds cover it.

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

## What is left

The last million above was run on `26a275c`. Of its 32 failures, 28 still fail on `c64fbe2`, and these are their
seeds there. None is a wrong, repeated or missing byte. The checker has not been taught to excuse any.

| seeds | reported as | cause |
| --- | --- | --- |
| 293362, 327581, 350981, 592892, 619658, 721659, 766047 | error without a cause | A cut held up a connection's grant until the deadline, and the connector moved away meanwhile. |
| 818887, 908062, 991389 | the same | Both ends were on one node. The others had restarted or were cut off, and it had no arbiter to learn of new ones from. |
| 111434, 868885 | the same | A new FIFO's node failed before the FIFO had a standby. |
| 539096, 721453 | the same | The holder failed as the last reader left, and the writer got an error in place of a broken pipe. |
| 654783 | the same | Both ends had moved, and their old node and the stream's directory shards were all paused. |
| 918664 | the same | A writer moved to a node that was cut from the inbox, which then moved too. |
| 281292 | the same | A move was reported unconfirmed with no fault, while one reference sought an inbox that had ended. |
| 691879 | bytes that nobody wrote | A false alarm: a message rightly arrived whole, and the checker took its socket for a byte stream. A `Listen` had lost the arbiter's answer, others had joined that listener, and the call then returned a new one. |
| 121932, 125790, 765736, 942444, 975379 | error without a cause | Not traced. |
| 232750, 487683, 808393 | late error | Not traced. |
| 209392 | connection refused without a cause | Not traced. |
| 916036 | a reference past its deadline | Not traced. Its process was sealed in a move that was in doubt. |

## Fixes that made bugs

Four did. Making a writer that has left answer pushes made it report itself lost (278486).
Keeping a deposed holder from reporting losses left it
unsettled for ever (18595). Telling a moving reader at once that it had left could be undone by a failover
(124358). Closing what arrives during an exit hung the exit when that was a listener (250742).

Several of the worst bugs have one shape: a holder acted on something that its standby did not yet have. Such acts
now wait in `inbox/replication.rs`, as held answers or as sequels. Anything new that a holder tells the outside
should be assumed to belong there.
