# A late peer passed for a silent one

Status: partly fixed. The first fix was made in 30a01c21 and 8e48ba12, and then taken out. [The second](#the-second-fix-patience-from-the-measured-round-trip) is in.

**Found by** a study of overload in the simulator.

**How it showed.** With no fault at all, a shared pipe stopped for good at a round trip of 3 s. Its holder dropped its standby and offered the copy to one node after another.

**Cause.** Three rules took slowness for silence. A holder whose readers are at home dropped a standby that took 2.7 s to answer; it alone lacked the test `is_only_slow`.
A new watch suspected any peer whose proof was 1.8 s old, which behind a queue is every recruit, so each offer lapsed at once. And `Unreachable` counted as suspected, which from a round trip of 3.5 s is everyone.

**Fix.** A peer that is heard late is `Congested`, and not suspected. One that is unreachable and congested does not count as suspected. The holder has the missing test, and gives no way for a queue.

| 20 simulated nodes: a write takes, s (offers in 60 s) | round trip | before | after |
| --- | --: | --: | --: |
| No fault, readers at the holder | 3 s | never (68) | 6.1 (0) |
| No fault, a reader elsewhere | 4 s | never (31) | 8.1 (0) |
| The standby dies, readers at the holder | 2 s | 9.7 (15) | 11.6 (9) |
| The same | 3 s | never (63) | 16.6 (14) |
| The standby dies, a reader elsewhere | 3 s | 9.7 (41) | 13.8 (8) |
| The same | 4 s | `Unknown` (21) | 17.7 (8) |
| The same | 6 s | never (130) | `Unknown` (8) |

The study also tried patience from measured round trips. Alone that failed at 6 s, and beside this fix it made one failover 6 s slower.

**Test.** `a_shared_pipe_keeps_its_standby_behind_a_round_trip_of_seconds`.

**Cost.** Where a failover did finish behind a queue, it can take 2 to 4 s longer. One for a wrong MTU waited for the queue to go.

**What [lasting faults](faults-that-last.md) then showed.** That last cost stopped streams for as long as the queue lasted. So a peer is no longer `Congested` once a round trip that began a whole deadline after its frames got stuck has come back, or
probes have overtaken its knocks for as long. And a move's target refused it whenever the source was `Unreachable`, which behind a round trip of 2.8 s is every few seconds; it no longer does for one that is only congested.
The first cured three of eight such seeds, and the second three of five. Tests: `a_standby_behind_a_wrong_mtu_is_replaced_though_every_node_is_behind_a_queue` and `a_process_moves_behind_a_queue_that_makes_its_node_unreachable_now_and_then`.

## Why the fix was taken out

It brought the collapse back on real nodes. `overload/collapse` has 160 nodes whose zones share a full link, and loses one zone and then another. Three runs of the last release gave up no living node.
Three with all the changes for overload gave up 47,812, 20,560 and 10. So each change got a switch, and five builds ran side by side, on four cores each.

| switched off | living nodes given up, in each run |
| --- | --- |
| Nothing | 27,684; 36,295; 11,814; 9,894; 57,530; 2 |
| The shared budgets of the mesh | 60; 3,405; 9,952; 2,695; 67,476; 41,890 |
| The verdict that does not wait for a last probe | 16,955; 23,225; 46,265 |
| The cure for lasting suspicions | 12,714; 3; 37,440 |
| The three changes to the transport | 32,978; 50; 36,103 |
| **This fix alone** | **47; 0; 0** |
| All of them | 44; 63; 0; 0; 39; 0 |

The host withheld 105 s of processor time in the second of the six rounds, and under 5 s in the others. Every run had late errors, as those of the last release do.

A first try, with runs cut to 38 s and eight at a time, pointed at the shared budgets. That was noise: the host withheld up to 730 s, and the collapse mostly begins later. No simulated run had shown it either.

Which of the fix's four parts does the harm was not traced. A likely cause is that suspicion is what sheds load: a suspected node gets no moves and no new copies, so without it the queues go on growing.
A shared pipe that stands still behind a round trip of 3 s is the lesser harm. Its scenario is expected to fail again, and so is that of the move.

## The second fix: patience from the measured round trip

If suspicion sheds load, it must stay. So this fix leaves the mesh and `is_suspected` alone: an unreachable node gets no new copy, and one that has yet to answer gets no move, as before.

The core times its own pings, but for those that met a suspicion, a broken link or a lagging loop. It keeps the latest of each peer that gets heartbeats, and the latest of all. Nothing changes while both are under 1 s. From there on:

- A node that answers the mesh is only *late* until a ping is two round trips old. It is not dropped as a standby or bid against, and a move to or from it goes on, though it is reported as unreachable.
- An offer gets a round trip before the next node is asked. A holder whose standby had died made 16 offers in 1.2 s, and now makes two.
- A copy whose rival answers the mesh bids only with an echo of full size. No fixed handicap lets the healthy one go first there.

| 20 simulated nodes, readers at the holder | round trip | before | after |
| --- | --: | --: | --: |
| A write takes, s | 3 s | never | 6.0 |
| The standby dies, and the next write takes, s | 3 s | never | 15.5 |
| The same | 4 s | not measured | 21.6 |

**Tried first.** The mesh called a peer `Congested` whenever its answers were late, and no longer once they overtook its frames, and the core waited for any congested node. That needed no timing, but a standby was still replaced for no reason, and no move was made.
It also gave the mesh's scenarios other runs. In one, at a loss of half of all packets, a living node was then given up; that was not traced.

**Tests.** `a_shared_pipe_keeps_its_standby_behind_a_round_trip_of_seconds`, `a_shared_pipe_outlives_its_standby_behind_a_round_trip_of_seconds` and `it_does_once_the_nodes_have_had_time_to_answer`. Seeds 40000000018, 48, 98 and 118 pass and are pinned no longer; 48 also needed [another fix](bug-a-cut-off-holder-took-its-stream-back.md).

**On real nodes.** `overload/collapse` ran with and without it, side by side on three cores each, on a machine whose load was 100 to 300. There both collapse, so this shows no harm and rules none out.

| living nodes given up, in each pair of runs | | | | |
| --- | --: | --: | --: | --: |
| Without | 1,963 | 809 | 6,085 | 11,026 |
| With | 4,893 | 26 | 22,435 | 1,238 |

Eight more ran side by side on an otherwise quiet machine. Without it 938, 4,180 and 24 living nodes were given up, and with it and the other changes of 0a7d6462, 530, 35 and 17. Two runs of 5f87f94b gave up 761 and none. So it stays.

**Still open.** A move to a node with which there have been no dealings is refused until that has answered, so it takes about four tries. That is the shedding, and `a_process_moves_behind_a_queue_that_makes_its_node_unreachable_now_and_then` is still expected to fail.
Of 200 fresh seeds with a queue and a lasting fault, 27 fail, where 42 did. Most have a wrong MTU, for which the mesh gives no node up behind a queue.
