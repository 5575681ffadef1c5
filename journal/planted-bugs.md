# Planted bugs: the proof that the tests can fail

**Problem.** A scenario that passes may never reach the rule that it is named after, and a million seeds say nothing about a bug that no
seed can reach. Both happened here.

**Options.** Compared by reasoning. Switches in the core would need one build, but would put every bug into the product. A general
mutation tester would make thousands of builds, mostly of changes that nobody would write. So `cargo xtask planted` applies chosen
edits (`lab/xtask/planted.toml`) to a copy of the workspace, one at a time. A bug counts as caught only if a test's assertion fails,
and the same scenario or seed passes without the bug. An edit that no longer applies or builds is an error. The price is that edits go
stale as the core changes; a test that takes under a second says when.

All 65 took 5 minutes, with five workers on a busy machine of 32 cores.

## The 28 rules that close a known hole

A rule with several parts has a bug for each. The scenarios are in `lab/sim/tests/scenarios`. Where the core closes the hole in
another way, the bug takes that way out: an open claim delays the seal instead of travelling in it, a shared inbox swaps instead of
sealing, a cancelled read waits for its claim, and verdicts are retired by era.

| rule | bug | scenario that fails |
| --- | --- | --- |
| A close is the last of a reference's numbered writes | close-overtakes | `writing::a_close_does_not_overtake_a_declined_write` |
| A mirror is best in another zone, with a reader and no writer | standby-in-any-zone | `failover::a_standby_is_in_another_zone_with_a_reader_and_no_writer` |
|  | standby-beside-a-writer | `failover::a_standby_is_in_another_zone_with_a_reader_and_no_writer` |
| An empty inbox with a blocked reader gets one write from a reserve | no-reserve | `writing::a_full_node_still_feeds_a_blocked_reader` |
| Nothing in flight behind a refused write is delivered | timeout-spares-later-writes | `writing::a_write_that_times_out_takes_those_behind_it_along` |
|  | chained-write-admitted | `writing::a_write_made_before_a_refusal_was_heard_is_refused_too` |
| The target opens links to the peers and issues a single-use ticket | ticket-before-links | `moving::a_process_is_not_stopped_until_its_target_has_reached_its_peers` |
|  | any-ticket-will-do | `moving::the_seal_of_a_move_that_was_called_off_cannot_be_used_again` |
| A sealed source may not resume alone, even if the target knows no such move | source-resumes-on-timeout | `moving::a_sealed_source_never_resumes_alone_however_long_it_waits` |
|  | finished-target-yields | `moving::a_target_that_is_done_with_a_move_does_not_let_its_source_resume` |
| The target reports, naming the move, that all is attached and on two nodes | settled-names-no-move | `moving::one_move_settling_does_not_settle_another` |
|  | settled-with-one-copy | `moving::a_move_is_not_settled_until_its_bytes_are_on_two_nodes_again` |
| The source drops its copy when told, or at a deadline | source-keeps-its-copy | `moving::a_source_drops_its_copy_though_the_target_never_reports` |
| With no verdict, only the source's crash loses the process until the target is prepared, then only the target's | target-never-asks | `moving::a_prepared_process_outlives_its_source` |
|  | source-never-asks | `moving::a_process_that_is_not_committed_outlives_its_target` |
| An unanswered wake passes on, and every attach claims again | wake-never-passes-on | `sharing::a_wake_that_is_not_answered_passes_to_the_next_reader` |
|  | attach-does-not-claim | `sharing::a_blocked_reader_claims_again_when_it_attaches` |
| Only a grant uses up a claim's number | turning-down-uses-a-number | `sharing::a_claim_that_was_turned_down_keeps_its_number` |
|  | repeated-claim-gets-new-bytes | `sharing::a_claim_repeated_after_a_failover_gets_the_same_bytes` |
| A second reader is usable once the mirror is seeded | second-reader-at-once | `sharing::a_second_reader_waits_until_the_standby_is_seeded` |
| A dropped grant rejoins the queue only if nothing later was granted | grant-always-rejoins | `sharing::a_dropped_grant_is_set_aside_if_a_later_one_was_made` |
| The end of the stream waits until every grant is confirmed or reported | end-before-confirmation | `sharing::the_end_of_the_stream_waits_until_every_grant_is_confirmed_or_reported` |
| A shared inbox moves on its own, one move at a time | sharer-takes-the-inbox | `sharing::two_sharers_that_leave_at_once_do_not_take_the_inbox_along` |
| A shared inbox acknowledges no write while it has no reader on its node | saved-far-from-any-reader | `sharing::no_write_is_saved_while_no_reader_is_on_the_inboxs_node` |
| A reference in a message moves with its inbox, and closes if the message is dropped | dropped-parcel-stays-open | `sharing::a_reference_in_a_message_closes_when_the_message_is_dropped` |
|  | parcel-left-behind | `sharing::a_reference_in_a_message_moves_with_the_inbox_that_carries_it` |
| A mirror that has asked keeps acknowledging, but may not part by agreement | asking-standby-falls-silent | `failover::a_standby_that_has_asked_keeps_acknowledging` |
|  | asking-standby-is-demoted | `failover::a_standby_that_has_asked_is_not_demoted` |
| The winner seeds a new mirror, against a ticket, before it acknowledges again | winner-saves-alone | `failover::the_winner_saves_nothing_until_it_has_a_new_standby` |
|  | seed-without-ticket | `failover::a_deposed_holder_cannot_make_its_successor_a_standby_again` |
| A holder with an open question does not seal, and a sealed one does not ask | swap-with-open-question | `failover::a_holder_with_an_open_question_does_not_hand_the_inbox_over` |
|  | travels-with-a-standby | `failover::an_inbox_does_not_travel_until_its_standby_has_agreed_to_stand_down` |
| A move keeps the term and the mirror | swap-drops-the-standby | `failover::a_swap_keeps_the_term_and_leaves_the_old_holder_standing_by` |
| Connect returns once accepted | connect-returns-at-once | `listening::connect_returns_only_once_accepted` |
| An open claim travels in the seal | open-claim-left-behind | `listening::a_connection_granted_to_a_moving_worker_reaches_it` |
| A node stays signed in while busy | busy-station-signs-out | `listening::a_connection_waits_for_a_busy_worker_and_is_refused_once_that_is_gone` |
| A waiting connection tries one desk, then the others, and keeps trying | one-desk-only | `listening::a_connection_finds_the_idle_worker_whichever_desk_it_tries_first` |
|  | desks-tried-once | `listening::a_connection_keeps_trying_after_every_desk_has_failed_it` |
| A sign of life counts only as proof of both directions | one-direction-is-proof | `liveness::a_one_way_cut_is_reported_on_both_sides_in_time` |
| A seal, a loss or a broken link starts the countdown, and only a new attach stops it | seal-starts-no-countdown | `liveness::signs_of_life_do_not_vouch_for_a_sealed_process` |
|  | loss-starts-no-countdown | `liveness::signs_of_life_do_not_vouch_for_a_process_that_has_died` |
|  | reset-starts-no-countdown | `liveness::signs_of_life_do_not_vouch_across_a_broken_link` |
| A verdict is kept until it is not needed, and a refusal never means that you won | refused-source-resumes | `moving::a_source_whose_question_is_too_old_does_not_resume` |
|  | refused-holder-goes-on | `failover::a_holder_whose_question_is_too_old_does_not_go_on_alone` |
|  | question-never-renewed | `failover::an_inbox_older_than_the_arbiters_memory_still_fails_over` |

## Other bugs, left to the random simulator

Seeds run from 0, so the count is the first failing seed plus one. It changes with every change to the core or the simulator; these
are from one run.

| bug | what goes wrong | seeds needed (what failed) |
| --- | --- | --- |
| repeat-appended | A write that is sent again is appended again. | 7 (promise 5) |
| outbox-not-rewound | Unsaved writes are not sent again after an attach. | 3 (progress) |
| outbox-dropped-once-saved | The outbox drops a write when it is saved, not when it is read. | 3 (two copies) |
| local-write-needs-no-mirror | A write to the writer's own node returns without a mirror. | 1 (two copies) |
| orphans-get-no-mirror | A lost writer's unread bytes get no new second copy. | 13 (two copies) |
| unknown-write-called-refused | A write that may have been delivered is reported as refused. | 9 (promise 18) |
| sent-write-times-out | A write sent in an earlier attachment can time out. | 2008 (progress) |
| lost-writer-looks-closed | A lost writer gives a clean end of stream. | 9 (promise 3) |
| answer-before-the-standby-has-it | The holder answers before its standby has the command. | 163 (promise 18) |
| takeover-without-a-verdict | A standby takes over on a timeout. | 9 (promise 18) |
| lost-sharers-grant-rejoins | A lost sharer's unconfirmed grant is given to another. | 2738 (promise 8) |
| commit-after-proposing | A source that has proposed itself commits. | 4858 (whole or nothing) |
| yielded-target-runs | A target that has given way runs the process if it wins after all. | 19577 (one owner) |
| completions-lost-in-a-move | Results that come while a process is frozen are dropped. | 1 (progress) |
| move-restarts-the-deadline | A move restarts a reference's countdown. | 60 (promise 13) |
| stale-attach-accepted | An attach from an older epoch is accepted. | 359 (promise 15) |
| directory-never-told | A holder never publishes its address. | 454 (promise 15) |
| repeated-claim-gets-another-connection | A repeated claim is granted a second connection. | 1699 (no error without a fault) |

## The latest run

On `16c1589`, with 10,000 seeds, five bugs were not caught, and all the others were. A later run [missed six others](bug-six-planted-bugs-escaped.md), which are caught now. The tool has not been run whole on the present core.

| bug | since then |
| --- | --- |
| `commit-after-proposing` | No seed fails, but a scenario does, which the entry now names. |
| `successor-never-asks` | The entry was fitted to the new failover. |
| `takeover-without-a-verdict` | The edit did not build. It does now, and has a scenario. |
| `move-restarts-the-deadline` | Its scenario no longer needed the rule, since a move waits until its nodes are in step. A new one does, with a filter. |
| `sent-write-times-out` | The edit did no harm, as below. It now takes back any write that is not saved, and has a scenario. |

The last three were planted by hand, and each scenario failed with its bug and passed without.

## An earlier run

On `2183910`, **71 of 72 were caught**: 55 by their scenarios and 16 by the random simulator, the slowest (`directory-never-told`) at the 7,822nd seed.
**`sent-write-times-out` was missed** in 100,000 seeds, and no scenario fails with it. The edit may have stopped being a bug: a write that was sent before
is now sent again in the step that rewinds it, and 34,464 seeds take the same 211,953,359 steps with the edit and without. It has since been replaced by an edit that does harm.

## What this found

**Two scenarios could not fail.** The replayed seal was stopped by the source's abort and not by the ticket. And of two sharers that
left at once, the wrong one sealed first.

**A bug can stop being one.** `one-direction-is-proof` first took any echo for a fresh one. Half an hour later its scenario passed. We
guessed that the side which gave up was telling the other, and then that the stalled link was being replaced; both were wrong. The core had
stopped sending old echoes, so the edit did no harm. It now counts every sign. Run the tool again after changes to the core.

**The simulator missed four bugs in 4,000 seeds.** It drew a fault after any frame with the same small chance. It now aims at the frames
after which one side has acted for good and the other has yet to hear (`nemesis::lure`), and one harsh fault in eight takes the arbiter
down with it.

- `lost-sharers-grant-rejoins` was then caught by the 2,738th seed.
- `yielded-target-runs` needs three faults in order. It was still missed in 6,000 seeds; with faults aimed at seals too, it took 19,577.
  That is too near to luck, so the table now names a scenario for it.
- *Applying a feed that leaves a gap* is left out. An assertion in its place never fired in 6,000 seeds: a link keeps order, and a new
  link starts with a seed. The check only guards against a faulty peer.
- *Acting on a frame of a session that its sender has given up* is left out, and **no test covers it**. Such a frame first arrived in the
  1,048th seed, but no harm came of it in the 4,000 that were run before the change. Our guess is that the old link's end always follows
  closely enough to undo it.

The aiming is not a gain everywhere: `commit-after-proposing` took 154 seeds before it and 4,858 after, though the core changed in between too.

**Two bugs in the core,** which stay in the table. With every push dropped, writers hung until they were lost, because an inbox's old
node redirected only attaches (`stale-write-not-redirected`). And a node that reached only the arbiter could win a shared inbox
(`bid-without-a-witness`; see `standbys-and-swaps.md`).

## The run at `2fa5d321`

166 of 173 were caught. Five of the other seven are caught now, with no scenario changed or removed:

| bug | why it escaped | now |
| --- | --- | --- |
| `own-lag-ignored`, `crowding-ignored`, `loss-announced-before-agreement` | Their scenarios pass with them. Why was not traced. | Each names another scenario, which fails with it. |
| `sharer-takes-the-inbox` | An assertion of the core stopped the run before the scenario's could. | The edit takes that assertion out too. |
| `doubt-frees-a-passed-end` | In its scenario the source is cut off from every node, so its word reaches nobody. A first guess, that the edit had become harmless, was wrong. | A new scenario cuts the target off instead. |

The last two escaped 171 scenarios of the mesh and the transport, and each has a new one.

- `greeting-ignored` needs a slow path on which UDP heals too. Its old scenario left UDP blocked.
- `knocks-judge-a-tiny-queue` needs the queue to be the receiver's. Appeals cover a sender that sees its own overrun, even if every knock is dropped, which was the first guess.
  With two nodes and 70% of all packets dropped, the bug loses a peer in 1 run of 100, and the real code in none. At 80% it is 24 against 12, so there the real code gives living nodes up too.

## The root causes after 5f87f94b

Independent tests found six kinds of root cause: rations that starve, slow machines, the mask, the ring, unread bytes and dead workers, and old state. Half lie outside the simulator, so a bug may now name a test of any package, and the last entries of the table have some of each kind.
Every older edit still applies. They were not run again.

The new ones were built all at once, all but three behind a switch, and not by `cargo xtask planted`, whose choice of a package has therefore not been run.

| bugs | outcome |
| --- | --- |
| Seven in the simulator's scenarios, two in the arbiter, one in the services' store, and three on real nodes | Each failed its test. |
| Only stdout answers a barrier | Its test hung, as that bug does, and was ended after 100 s. The tool would count that as an error, and not as a catch. |
| Two in the daemon's unit tests | The edits apply. They were not run. |

These edits escaped the tests that were tried, and are not in the table. So three causes have no planted bug yet: late passes for silent, the mask's guessed links, and a drain's owner.

| edit | passed |
| --- | --- |
| An offer of a copy does not wait for a long round trip | The shared pipes behind a queue, in `starved_nodes::` |
| The mask also shows its own node's links | Three tests of links in `machines::masks::`. The oracle did not end in time. |
| A node forgets that its drain is an operator's | Both tests of owners in `upgrading::`. The command also looks at its own journal, so only the race is untested. |
| A crowd's questions wait their turn, and are then answered at no charge | All of `crowded::`. The bug in the table takes both ways out. |
