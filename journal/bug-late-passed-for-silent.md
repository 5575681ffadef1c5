# A late peer passed for a silent one

Status: open. The fix below was made in 30a01c21 and 8e48ba12, and then taken out; the last section says why.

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
