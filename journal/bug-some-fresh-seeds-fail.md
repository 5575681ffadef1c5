# Some fresh seeds of the simulator break a promise

Status: partly fixed

**How it showed.** 38 of 119,600 seeds that had never been run failed. [seed-sweep.md](seed-sweep.md) lists them, and the later sweeps.

**Cause.** Many. Those that were traced and cured each have a scenario in `found::bystanders::`, and a file here:

- Saved bytes: [a late feed](bug-a-late-feed-evicts-a-waiting-reader.md), [a move in doubt](bug-a-move-in-doubt-drops-a-readers-bytes.md).
- Names: [a standby that missed its dismissal](bug-a-standby-frees-the-name-of-a-living-fifo.md).
- Errors with no cause: [a node that both ends have left](bug-ends-wait-for-a-node-that-both-have-left.md), [an end beside its inbox](bug-an-end-is-lost-beside-its-inbox.md),
  [an unread FIFO](bug-a-cut-off-standby-takes-an-unread-fifo.md), [a move into a cut](bug-a-move-goes-into-a-cut.md), [a source's loss](bug-a-target-inherits-its-sources-loss.md).
- Waits and refusals: [a stuck mirror](bug-a-stuck-mirror-is-not-replaced.md), [a closed pipe](bug-a-broken-pipe-waits-for-a-mirror.md), [an old outage](bug-a-waking-holder-refuses-for-an-old-outage.md).
- A leak: [a ring of mirrors](bug-dismissed-mirrors-keep-each-other.md).

Three were false alarms of the checker: a FIFO whose next writer came before its reader looked, a move that ended within five seconds of a healing, and a verdict forgotten with a dead recruit.
Its own tests have both sides of each. A holder cannot know whether its seed reached a recruit, so that counts as the other copy of limit C, but only if it died at once or stayed out of reach.

**Left.** Two more that were traced have been cured since: [a starved node beside a move](bug-a-starved-node-loses-a-moved-end.md) and [a stale address](bug-a-stale-address-puts-an-error-off.md).

At `f220333`, 48 of 483,000 fresh seeds failed, and 109 violations matched known failures besides. One of the 48, 50044693, was a mistake of the simulator's record, which is mended.

| from | seeds | failed |
| --: | --: | --: |
| 50,000,000 | 50,000 | 2 |
| 51,000,000 | 400,000 | 40 |
| 1,050,000,000 | 15,000 | 0 |
| 2,050,000,000 | 4,000 | 0 |
| 3,050,000,000 | 8,000 | 2 |
| 4,050,000,000 | 1,000 | 0 |
| 5,050,000,000 | 5,000 | 4 |

The worst kinds have been traced since, and have scenarios in `found::losses::`.

| what showed | seeds | cause |
| --- | --- | --- |
| An error in place of saved bytes | 51115777, 51242508, 51289306 | [a refused move](bug-a-refused-move-stands-in-for-the-next.md) |
| | 51218366, 51289306 | [a holder that gave up](bug-a-holder-leaves-its-bytes-to-a-dead-standby.md), for a standby whose seed was lost |
| | 51294101 | [a lost handover](bug-a-lost-handover-beside-a-second-standby.md) |
| | 51365753 | [a duplicate beside a salvage](bug-a-duplicate-cannot-recover-a-salvage.md) |
| | 60060922 | [a reader that moved from a standby](bug-a-moved-reader-forgets-its-holder.md) |
| | 3060010878 | [a winner out of reach](bug-a-straggler-misses-an-inbox-that-moved-on.md) |
| | 60116629 | [a read during a cut](bug-last-reader-away-from-both-copies.md) |
| | 60200388 | [a read that is closed during a cut](bug-a-read-closed-during-a-cut-keeps-its-grant.md) |
| | 5050002812 | [a standby that drains](bug-a-draining-standby-outbids-a-living-holder.md) |
| A write got `BrokenPipe`, and was read | 51303848 | [a straggler's read](bug-a-broken-write-is-read-by-a-straggler.md) |
| A living listener's name was given away | 51290010 | [a move with no keeper](bug-a-moving-listener-has-no-keeper.md) |
| Bytes that had been read were recovered too | 51002191, 5050002338, 5050004134 | [a copy left behind, and a loan](bug-bytes-that-were-read-are-recovered-too.md) |

So have the rest.

| what showed | seeds | cause |
| --- | --- | --- |
| An error with no cause | 51011618, 51101184, 51188934, 51208291 | [a move out of reach](bug-a-move-takes-a-stream-out-of-reach.md) |
| | 3050004078 | [a starved node beside a move](bug-a-starved-node-loses-a-moved-end.md) |
| | 5050002547 | [a slow keeper](bug-a-brief-pause-refuses-a-slow-opening.md) |
| A call or a move waited | 51024984, 51052363, 51078448, 51099347, 51257456, 51315509, 51346729 | [a standby that nobody needs](bug-calls-wait-at-a-standby-that-nobody-needs.md) |
| | 51014421, 51069998, 51109635 | [a lost keeper](bug-an-opening-goes-back-to-a-lost-keeper.md) |
| | 3050004061 | [a lost demotion](bug-a-lost-demotion-stops-a-stream.md) |
| A refusal, a hang or a leak | 51179895, 51181140, 51300203, 51359130, 51372205 | [old memories](bug-old-memories-mislead-and-leak.md) |
| A late error | 50033652, 51028920, 51043498, 51076984 | [a stale address](bug-a-stale-address-puts-an-error-off.md), but see below |
| | 51101900, 51182767 | [a second fault](bug-a-second-fault-delays-an-error.md) |

Four were the checker's mistakes, and `strictness.rs` has both sides of each rule.

- 51067323 and 51092774: it took a write that waited for a verdict as a sign that an earlier fault had done no harm. Only the verdict can show that.
- 51355596: it took a read that was turned away as such a sign, though a straggler's earlier read was still looking for the inbox.
- 51223323: it wanted a write refused beside a holder that had its verdict, and only lacked a second node.

Each rule was too wide at first. The first now excuses no missing byte, and does not outweigh a read that got later bytes. The second holds only behind an earlier read, and not beside a wait for readiness.
The third holds only on the holder's node.

Some seeds of older cores pass now without having been shown to be cured: 1028001910 and 1029006661 (saved bytes), 1028005789 (a listener's name given away), 600021260 and 3029007966 (a read that waited).
The first two look like `stragglers::a_read_that_waits_at_the_standby_goes_back_to_a_holder_that_has_given_it_up`.

**Left.** With those cures, 2 of 40,000 seeds from 61,060,000 failed, 5 of 6,000 from 3,061,000,000, 3 of 2,500 from 5,061,000,000, and none of 3,000 from 2,061,000,000.
One was [cured](bug-ends-at-their-own-standby-miss-its-holder.md) since. [A tangle of pipes](bug-a-tangle-of-unreadable-pipes-lasts-minutes.md) and
[a starved standby](bug-a-starved-standby-takes-over-too-late.md) have tests.

So have these, from that sweep and from two later ones: 7 of 5,000 from 3,071,500,000 failed, and 4 of 4,000 from 5,071,500,000.

| what showed | seeds | cause |
| --- | --- | --- |
| An error in place of saved bytes | 3071501374 | [a target's demoted copy](bug-a-silent-target-loses-its-copy.md), which is fixed |
| | 61087263, in part | [a straggler's last grant](bug-a-straggler-is-dismissed-without-its-grant.md), which is fixed |
| A tombstone that stays | 62012999 | [two that lead to each other](bug-tombstones-that-lead-to-each-other.md), which is fixed |
| A late error | 51028920, 51043498, 51276688, 3071503563 | [a fault that changes](bug-a-fault-that-changes-puts-an-error-off.md) |
| An error with no cause | 3061002894 | [a new holder in a brief cut](bug-a-new-holder-gives-up-in-a-brief-cut.md) |
| A read that waits | 5061000295, 5071502305 | [stalled borrowers](bug-stalled-borrowers-hold-a-read-up-in-turn.md) |

The following have no scenario, and any change to the core gives their seeds other runs.

| what showed | seeds | what is known |
| --- | --- | --- |
| A late error | 3061004988, 5061000242 | An end is on a node with a wrong MTU, and a move to or from that node is under way. |
| | 3071500570, 3071501514, 3071503348 | A node of the stream is starved, as in [that bug](bug-a-starved-node-reports-a-loss-late.md). |
| A move that takes over 5 s | 51397889 | Its nodes reach each other only by a detour, and stay out of step for 8 s. |
| | 61073911 | It has its ticket at once, and waits 5 s to freeze its process, just after every machine has restarted. |
| An opening that takes 6 s | 51359659 | It is sent to a drained node that has stopped. It passes now, but was not shown to be cured. |
| An error with no cause | 5071500293 | A standby with a wrong MTU takes over after 4.4 s, and a reader beside the old holder is lost. |
| | 2077002978 | A socket is opened across a one-way wrong MTU that is 2.8 s old, and is lost 1.4 s later. |
| | 3071503922, 3071504223 | Not traced. |
| A call that is not told of the wait for a verdict | 5061000774 | It follows a cut of ten minutes. Not traced further. |
| Bytes that were read are recovered too | 5071500479 | A holder wakes after eleven minutes, when the verdict against it is forgotten. [Fixed](bug-a-holder-that-is-back-salvages-a-living-stream.md). |
| | 5071500219 | A borrower gave them back in a call that its exit cancelled, and the record lacked that. It is mended. |

With those fixes none of 10,000 seeds from 71,600,000 failed, none of 2,000 from 5,071,600,000, and 3 of 3,000 from 3,071,600,000.
Those were 3071600618, 3071601927 and 3071602898.

## The sweep at `c85ebf10`

No run lost, repeated or misrouted a byte, and 28 violations matched known failures besides.

| from | seeds | a late error | an error with no cause | a read or an opening that waits |
| --: | --: | --- | --- | --- |
| 80,000,000 | 200,000 | 80041054, 80128113, 80135738, 80165141, 80178940 | 80016004, 80073747, 80171192 | 80171770 |
| 3,090,000,000 | 6,000 | 3090004700 | 3090003064 | 3090004936 |
| 5,090,000,000 | 6,000 | 5090003603 | | 5090001966, 5090003963 |

On real nodes, `scripts/campaigns errors/overlapping-1101` had a watch for a loss that took 5.18 s and matches no known failure. Its cores were shared with other tests.

## The sweep at `21df2413`

| what showed | seed | cause |
| --- | --- | --- |
| A living listener's name was given away | 90013478 | [an eviction just after a pause](bug-a-name-is-taken-from-a-node-that-has-just-woken.md), which is fixed |
| A copy was never freed | 90046936 | [a dead node's consent](bug-a-standby-awaits-the-consent-of-a-dead-node.md), which is fixed |
| An opening got `Lost` | 90038573 | [a standby sent it to a lost holder](bug-a-reader-is-lost-with-the-node-that-it-has-left.md), which is fixed |
| A connect returned a socket that nobody had accepted | 90220469 | The sharer took its claim back, and a cut kept that word away. The call returned when that node was lost. It is [fixed](bug-connect-gave-a-socket-that-nobody-had-accepted.md). |
| An error or a refusal with no cause | 90060279, 90172962, 90190218 | Not traced. |
| A late error | 90094469, 90223014, 90245275, 2090004581 | Not traced. |

## Seeds that were pinned

A pinned seed gets another run with every change of the core or the mesh, and then shows nothing. So these were traced at `21df2413`. The tests are in `found::traced::`, and are expected to fail.

| seed | cause | test |
| --- | --- | --- |
| 3090004700 | A writer has lost its holder and turns to a starved standby. Only that can say that no reader is left. | `a_write_that_has_turned_to_a_starved_standby_fails_in_time` |
| 3071600618 | An idle stream leads to a starved node, across a wrong MTU. | `a_wrong_mtu_towards_a_starved_node_shows_on_an_idle_stream_in_time` |
| 3090004936 | A link is not given up while its far node is starved. When its wrong MTU heals, TCP has backed off by over 5 s. A channel backs off by 0.4 s at most, so the scenario now passes. | `a_write_goes_on_soon_after_a_wrong_mtu_and_a_starvation_have_healed` |
| 3071601927 | An opening waits for a loss, and moves just after it. Its new node puts the wait down to slowness, and tries for another 3.8 s. | `an_opening_does_not_wait_anew_for_a_deaf_standby_that_keeps_the_name` |
| 3071602898 | A reader's node dies in its move to a starved standby, which drops its copy before it runs the reader. | It is [fixed](bug-a-reader-is-lost-with-the-node-that-it-has-left.md). |
| 2077002978 | The two nodes had had a wrong MTU with no way round for 4.2 s, so the error was due. The checker seems to count only the stream's age of 1.4 s. | None: three scripts of that story passed. |

## The sweep at `af89768a`

It found these after the last change of the core. Those that were run at `21df2413` pass there, but a seed has another run on another core, so that does not show whether they are new.
The first five have been traced and cured since, as the last table says.

| what showed | seeds |
| --- | --- |
| A reader got `Lost` in place of a saved write, after a cut of eleven minutes in which the arbiter forgot its verdicts | 5100002384 |
| Of two unanswered writes of a writer that crashed in a partition, only the later was read | 5100003211 |
| A FIFO's name was given to a second stream | 101017553 |
| A write that was read later never got its second copy back | 101004667 |
| Something was never freed | 101010586, 101030465 |
| An error or a refusal with no cause | 101029444, 101077020, 5100000795, 5100002951 |
| A late error, or a read that waits | 101062406, 2100005389, 3100003542, 5100003422 |

| from | seeds | failed |
| --: | --: | --: |
| 101,000,000 | 80,000 | 7 |
| 1,100,000,000 | 10,000 | 0 |
| 2,100,000,000 | 10,000 | 1 |
| 3,100,000,000 | 8,000 | 1 |
| 4,100,000,000 | 1,000 | 0 |
| 5,100,000,000 | 4,000 | 5 |

A sweep from 100,000,000 was ended by a time limit before it had named its failures. It had counted 11 in 150,000 seeds.

| seed | cause | cure | scenario in `regrouping::` |
| --- | --- | --- | --- |
| 5100002384 | A standby's consent to its demotion was lost in the cut, and after 600 s it had forgotten that yield. | A yield does not age once its holder is lost. | `a_yield_that_the_holder_may_have_missed_is_never_forgotten` |
| 5100003211 | A holder gave up and ended its own reader, whose grant a standby had. That one inherited, and served past it. | The reader is told of the silent standby, and gets `CutOff`. | `a_holder_that_gives_up_leaves_its_own_reader_the_grant_that_a_standby_has` |
| 101017553 | A dormant standby released the name, kept it in its ledger, and inherited after a new FIFO had it. | It takes over as displaced. | `a_dormant_copy_that_takes_over_does_not_take_its_name_back` |
| 101004667 | A dormant nominee never learnt that the holder which it had outbid had won after all. No byte was at risk. | It wakes when that node answers. | none |
| 101010586 | A dormant standby of a dead holder ignored that its readers had closed, since they showed a permit that it never got. | It heeds them. | none |

## While shared streams were being mended

| tree | seeds | failed | named a saved byte |
| --- | --: | --: | --- |
| `b43c8858` | 47,500 | 16 | not counted |
| shortly before `589de4d7` | about 95,000 | 35 | 3. Two are fixed. 3230011353 was a false alarm |
| about `c0384b39` | 60,000 | 29 | 2240001484, which [is fixed](bug-an-end-in-a-failed-message-lost-its-bytes.md) |

None repeated or skipped a byte, and no name had two owners. Most failures were sieges with late errors, or openings by name of 5.3 to 6.5 s, [one cause of which](names-outlast-a-lease.md) has been fixed since.

3230011353 replays at `589de4d7`. A sharer moved to a node behind a one-way wrong MTU, where its attach stuck. Small frames passed, so the holder demoted the standby on that node. The read then got `CutOff`, as it should,
and the process closed the stream without reading again. The checker wanted the bytes, because the node had had a standby when the fault began. It now discounts a standby that was demoted, and only for `CutOff`.
`stranded::a_sharer_whose_nodes_standby_was_demoted_behind_a_wrong_mtu_is_only_put_off` shows that a reader which goes on gets every byte.

**After openings got a second round trip,** nearly every seed has another run. Seeds 13000000169 and 10000002595 no longer fail, though that change cured neither defect, so their pins are gone.
Seed 3000000000 now meets a frozen process's late error beside a starved target, and is expected to fail.


## Half a million seeds on channels

A round is 45,900 fresh seeds: 20,000 plain, 8,000 vigils, 8,000 strained, 5,000 sieges, 900 long and 4,000 with borrowers. The core changed between the rounds, which had 544,100 seeds in all.

| tree | offsets within each kind | seeds | failed |
| --- | --- | --: | --: |
| `5be43909` | 400,000,000 | 25,900 | 10 |
| `a7eece15` | 401 to 403,000,000 | 135,000 | 42 |
| `30cf1ac1` | 404 to 406,000,000 | 133,700 | 40 |
| about `a6406b24` and `6474bebc` | 410, 411 and 420,000,000 | 111,800 | 18, besides trails that were never spent, which is [fixed](trails.md) |
| about `1d2b4d4e` | 430 and 431,000,000 | 91,800 | 33 |
| `d2ae65ed` | 440,000,000 | 45,900 | 9 |

The first three rows were all on channels, and the rest seven of eight. No name had two owners. Four ranges were ended by the watchdog and are not counted: the checker worked out each copy's waits for a verdict again for every call
and every end in a message. It now remembers them, and those seeds take 1 to 1.4 s.

| what showed | seeds | cause |
| --- | --- | --- |
| A read got `Lost` while its grant was kept | 1420000953 | [A deposed holder](bug-a-stale-copy-ended-its-sharers.md), which is fixed. |
| A process read kept bytes after later ones, by another descriptor | 430005320 | A straggler that did not know itself to be one claimed before its neighbour had retracted. Its read now counts for all on its node. Fixed. |
| A stream never got a mirror again | 430014572 | An outlived copy was outbid once more, guessed at a term that never began, and refused every seed of an earlier one. It now goes instead. That has no scenario, and was not shown on this seed, whose run has changed. |
| Skipped bytes, bytes out of order, a write with one copy | 11402007779, 2410000396, 3000000681 | Mistakes of the checks, about kept bytes that were recovered, kept for a closed neighbour, or set aside on a standby. They are mended. |
| Bytes that were read are recovered too | 15405002976 | A borrower's giving back failed as unknown, so its loan was offered as maybe delivered. The checker does not allow for that. |
| An error in place of saved bytes | 3431000766 | A false alarm; see below. |
| A read waits in silence | 431014036 | The arbiter has forgotten its verdicts, a standby's node has restarted, and the holder has given up. Its heir parks the straggler's attach and says nothing. Open, with no test. |
| A late opening by name | 12 seeds of the first 160,900 | Its clock stood still in a move that was refused, and for a parked call; and each loss of a dead keeper began its silence anew. Fixed. The other 383,200 had 1. |

Most of the rest are errors that come late behind a wrong MTU or a filter together with a pause or starvation, errors on streams that meet a wrong MTU when it is seconds old, and [stalled borrowers](bug-stalled-borrowers-hold-a-read-up-in-turn.md).

Of the seeds that were pinned at `a7eece15`, 13000000917 and 13000000169 now have scenarios in `found::traced::`, and 13000000597 is [a wrong MTU taken for congestion](bug-congestion-hides-a-filter.md).
Scripts did not reproduce 10000002595 (an election on a path that loses a tenth of its packets) or 10000003811 (a move that waits 5.3 s for a dead holder), so those have no test. Nor have 5961 and 3000000574, which were pinned at `1d2b4d4e`.

3431000766 replays at `1d2b4d4e`. The crash that was first blamed has no part in it. A duplicate of a reader lay in a message while the holder's node was paused, from 0.76 to 12.72 s. It was given up, and at 12.76 s the holder dismissed it, with nothing owed.
The bytes were written at 22.99 s, for the only reader that was left, and that closed at 23.00 s without reading them, which waives guarantee 1. The duplicate came out of its message at 28.14 s, and got `Lost`.
The checker knew that a sharer which was given up has no claim to later writes, but only of one in a process. With the same rule for one in a message, the seed passes at that commit.
`passed_readers::an_end_that_was_given_up_in_its_message_gets_only_the_bytes_that_were_saved_before` plays it, and `strictness.rs` has both sides of the rule.

## The sweep at `b3f84a04`

44,000 fresh stories passed, from 950000000 and 951000000. Of 39,280 fresh seeds of all six kinds, at offsets from 760,000,000, twelve failed.

| what showed | seeds | what is known |
| --- | --- | --- |
| An error in place of saved bytes | 2760000836 | No byte was owed. The sharer was given up in a series of cuts, and dismissed at 3.98 s with nothing queued. The write came at 12.68 s, for readers that closed without reading it. The sharer first read at 18.6 s, so the checker could not date its loss. |
| A late error | 3760000074, 3760000219, 3760000930, 3760001208, 3760001250, 3760001792, 3760002172, 760014457 | The first seven are writes in sieges. None was traced. |
| An error with no cause | 3760000417 | A writing end in a message was given up by its carrier. Why was not traced. |
| A read that waits for 5.1 s | 5760001916 | Not traced. |
| A refusal with no cause | 760023549 | Not traced. |

## The sweep at `a15c7946`

16,000 fresh stories passed, from 961000000. Of 30,000 fresh seeds, at offsets from 811,000,000, fourteen failed.

| what showed | seeds | what is known |
| --- | --- | --- |
| Part of a message was read as a message | 5811001188, 5813000368 | [Fixed](bug-a-cut-destroyed-a-loan-on-its-way-back.md). |
| An error in place of saved bytes | 5811000588 | No byte was owed. The end was given up in its message at 5.2 s, when its write failed as unknown. The bytes were written at 15.95 s, for another reader. A second reading of the trace agrees: that reader had read all that was saved before 5.2 s, and closed with the later write unread. The checker had the rule only for a reader in another process. The seed passes with it mended, and `strictness.rs` has both sides. An independent check narrowed it to a reader that was alive. An older rule is still too wide: it excuses earlier bytes too, for any fault that struck an end in its message. |
| A read that waits | 5812000550, 5812001097, 5812001287, 5813002525, 5813003212, 5813004292, 5813005792 | Six wait 2 s for each of two [stalled borrowers](bug-stalled-borrowers-hold-a-read-up-in-turn.md), and for the swaps between. In 5813004292 an error waits for one. |
| A late error | 3811000165, 3811000914, 5813003743 | Not traced. |
| `NoSecondNode` with no cause | 1811001351 | Not traced. |

## A later sweep

Of 7,500 fresh seeds, at offsets from 830,000,000, five failed. None names a lost or repeated byte, and none was traced.

| what showed | seeds |
| --- | --- |
| An error with no cause | 830003809, 3830000384 |
| `NoSecondNode` with no cause | 830004656 |
| A late error | 3830000122 |
| A read that waits, among borrowers | 5830000398 |

## Pinned seeds become scenarios

Any change to the core, the mesh or the transport gives a seed another run, so nine pinned seeds broke the build at each such change. Each was traced at `a088e02d`. Now a seed is pinned only if the checks run it.

| seed | cause | outcome |
| --- | --- | --- |
| 32000000540 | A closed reader has no seat, so it was not told that the standby for which its answer waited was unreachable. Its process's move waited for the `give-up`. | Fixed: `give_up::a_move_with_a_close_in_progress_does_not_wait_for_a_silent_standby`. |
| 35000000241 | An opening on a new node waits for a dead keeper that the arbiter still names. A first guess, that known deaths got the whole `give-up`, was wrong: its scenario passed without that change, which was taken back. | Open: `give_up::an_opening_does_not_wait_the_whole_give_up_for_a_keeper_that_has_restarted`. |
| 33000000490 | A report lapses when a pause ends while a wrong MTU goes on. | Open: `give_up::a_report_stands_if_a_pause_ends_while_a_wrong_mtu_goes_on`. |
| 31000000031 | `give-up` counts for a pair of nodes. | Open, and it has a scenario. |
| 4000700138 | A node wakes from a long pause, and its straggler follows a trail over three nodes, each of which says "gone", for 0.55 s. | Open, with no scenario. |
| 32000000610, 33000000000, 33000000787 | Reports that are late or stay too long. A scenario with the last one's fault passes. | Open, and not traced. |
| 3000702268 | A frozen process had news of a loss, 5.6 s after the machine was back, so its move was refused. | Open. Where the news came from was not traced. |

Seed 8058 showed a cause of `NoSecondNode` with no cause: a holder took itself for isolated for 8 s after any loss, even while a node answered it. That is fixed: `alone::none_is_refused_for_a_recent_loss_while_a_node_answers`.
In a fresh seed a woken node's poll ran out between two ticks, which made a read's error 70 µs late. A poll's end now asks for a tick of its own.

Seed 9500000114 was the checker's mistake. The target had won a move and ran the process, and the arbiter forgot that verdict before the source, which was cut off from both, could ask for it. Such a source must wait for the healing, as limit B says.
The checker counted a verdict as forgotten only while the process stood still. For the side that has yet to hear, it now also does so until that side has had the arbiter for five seconds on end: `doubting::a_source_that_is_cut_off_waits_if_the_verdict_is_forgotten_before_it_can_ask`.

## The sweep at `e2ee8a92`

Of 10,000 fresh seeds, at offsets from 7,700,000, three of 5,000 failed by default and nine of 5,000 under a longer `give-up`. None names a lost, repeated or misrouted byte. The target was five in 100,000. The causes that were traced all differ, so no one change comes near it.

| what showed | seeds | what is known |
| --- | --- | --- |
| A drain that does not end | 7700085 | The only reader of a FIFO that has bytes and writers lies in a message on the draining node, so the FIFO has no reader to follow. |
| The same | 30007700581 | The node keeps a name, and the arbiter is down for most of the drain. |
| A needless loss | 30007700747, 33007700147 | Not traced. |
| A late error or report | 2007700012, 5007700207, 31007700387, 32007700244 | Not traced. |
| A needless report | 32007700717 | Not traced. |
| A move, a read or an opening that waits | 30007700933, 33007700065, 35007700642 | Not traced. |

In the pinned seed 7543 a write with a timeout fails as unknown on a node whose peers are all down. A new node had started 1.7 s before, and reached its roster 77 ms after.

## The sweep at `9e9263c2`

The target was five late or needless errors in 100,000 seeds, known failures included, and no call that never ends. It is missed.

| kind | from | seeds | a wrong answer | a call or a move that waits too long | a late error | a needless error or refusal | seeds with a known failure |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Plain | 16,000,000 | 50,000 | 0 | 1 | 2 | 1 | 29 |
| Vigils | 1,016,000,000 | 2,000 | 0 | 0 | 0 | 0 | 1 |
| Strained | 2,016,000,000 | 2,000 | 0 | 0 | 0 | 0 | 1 |
| Sieges | 3,016,000,000 | 3,000 | 0 | 0 | 1 | 1 | 0 |
| Borrowers | 5,016,000,000 | 2,000 | 0 | 0 | 0 | 0 | 7 |
| A longer `give-up` | 30,016,000,000 | 10,000 | 0 | 8 | 2 | 2 | 9 |
| Faults that last | 40,016,000,000 | 1,000 | 0 | 5 | 0 | 4 | 15 |
| The same, only those of 48 nodes | 40,017,000,009 | 600 | 0 | 0 | 0 | 0 | 0 |
| All | | 70,600 | 0 | 14 | 5 | 8 | 62 |

Of the 62, 45 are [new names that wait for a lease](bug-new-names-wait-for-a-lease.md). Eight of the nine failures under faults that last are among the 100 seeds with a queue. In four of those a call or a move still waited after 30 to 60 s, when the run was ended.
Only two of the 27 were traced. A seed of 48 nodes takes a second of a core, so a tenth of 100,000 would take three hours of one.

Earlier sweeps of that day led to [three fixes](bug-three-seeds-of-a-wide-sweep.md) and [a fourth](bug-a-cut-off-holder-took-its-stream-back.md). They also had two wrong answers, which are open:
[a loan out of order](bug-a-loan-is-read-out-of-order-after-a-cut.md) and [a name with two owners](bug-a-fifos-name-was-freed-behind-a-silent-standby.md). These were looked at and left:

| seeds | what is known |
| --- | --- |
| 30014004374, 33014001831, 1012001437 | A move waits over 5 s while a third node is dead or paused. In the first two an earlier move of the process has yet to settle. Moves are the commonest failure under a longer `give-up`. |
| 30016002143, 30016009739 | Two waits add up. The earlier move settles only when a dead third node is reported, after 4.4 s. The next then waits 2 s more before it is refused as busy. To count those 2 s from its request should cure that; it was not tried. |
| 30012000142, 30015013547 | A node is drained and stopped while another is cut off, and a call then gets `Lost`. |
| 14030386 | A sealed move whose process has news gives its target 200 ms, and the answer takes longer. |
| 5012001427 | A straggler gets `Lost` 22 s after it was given up, having read in between. The checker may be wrong. |
| 40012001058, 40012001858 | Behind a queue the mesh gives no node up for a wrong MTU, so an idle standby there is never replaced. |
