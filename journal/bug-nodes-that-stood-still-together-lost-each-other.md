# Nodes that stood still together lost each other

Status: partly fixed

**Found by** runs on a full machine, where all its nodes waited for a core at once. Two scenarios showed it, and were expected to fail.

**Cause.** A node that woke after `give-up` gave all its peers up unasked, since they must have given it up. But they may have stood still too.

**Fix.** Every pause ends with 250 ms of asking. After one as long as `give-up`, the mesh has its driver hold each watched peer's frames until that peer has answered a fresh probe.
A peer that has given the node up says so, and its frames are dropped with the loss. A first version held nothing, and let in frames of a session that the peer had ended.

| simulated: lost, of 20,000 watches among 200 nodes that stand for 6 s and wake within | 0 s | 0.2 s | 1 s | 2 s |
| --- | --: | --: | --: | --: |
| Before | all | all | all | all |
| Now | 0 | 0 | 6,313 | 8,090 |

A study also tried no loss for silence in the 2.6 s after a long pause. That lost none in any column, but a node whose peer has died would hear so after 2.6 s, where 0.5 s is promised.
No rule can have both: at 0.5 s the first to wake sees the same of a dead peer and of one that will wake a second later.

To stop the whole main loop for the 250 ms was not built. Where UDP is blocked, the answers need that loop.

**A woken stage** stays held by its lease until a new write to its caller has been saved, so the asking gives it no time to act. `waking::a_woken_stage_never_writes_beside_its_rerun` shows that on real nodes, also when the caller's node does not answer.

**Tests.** `nodes_that_have_waited_for_a_core_past_the_deadline_lose_nobody`, `the_frames_of_a_peer_that_stood_still_too_wait_until_it_has_answered`, and on real nodes `waking::nodes_that_wake_together_answer_each_other_in_time`.

Three older scenarios changed. One waits out the asking before it requires the loss and no frame. In the other two, a reader that the standby reaches within the asking is never parted from its stream.
It gets its bytes, `WriterLost` and the end, where it got its bytes and `Lost`. Each case still allows exactly one outcome.

**Cost.** A node that alone was paused has lost all of 399 peers 2 ms after waking, or after 250 ms if it is cut off too, where that took no time.

The changes to the mesh gave two pinned seeds other runs, in which they pass: 7,543, which was never traced, and 31,000,000,177, in which a node that had just started gave two peers up early. Neither is known to be cured, and the second fails again without [the cure for late nodes](bug-late-passed-for-silent.md).
Seed 8,338 now fails, and is pinned: at 10% loss, a woken node's question about a writer and the answer take 0.7 s together.
