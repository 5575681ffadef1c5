# A moment between two cuts, and the mesh's rarest seeds

Date: 2027-01-05. Commits: `f28136d`, `2f6e917`, `448ef57`. Numbers: `cargo xtask sim --from SEED --seeds 1`; `cargo xtask mesh --from FIRST --seeds 1000000`.

## The problem

In a sweep of 1.8 million seeds, 23 errors without a cause looked like one story. A cut of about 3 s healed, a link opened, a process moved across it, and a second cut came within
milliseconds. The pair was lost 4.4 s after the *first* cut, and the new streams with it.

A new link inherited its dial's clock if it stalled within 300 ms. That rule was meant for a wrong MTU, where small packets open a link that can carry nothing. But it went by
time, and so could not tell that from a second cut. Most of these seeds were first put down to the clock for silence. Only two were: frames had crossed in both directions, and no probe had.

| option | |
| --- | --- |
| Never inherit. | A dial that is stuck for 3 s and then meets a wrong MTU is reported after 7.4 s. |
| Test every dial. | A round trip more for each of the links that a large cluster opens at once. |
| **A packet of full size sets the clock back:** the dial's test, or else padding at the head of the link if frames had been stuck. | Chosen. It costs nothing unless there has been trouble. |

Padding alone was tried first, and 18 of the 23 passed. It would lose a live peer at 5% loss if the padding were unlucky, so a test counts too. For the other clock, a link to an overdue peer
begins with a probe. Then 21 passed, though any change gives a seed another run. In 101758841 one cut never healed. In 101747717 the pair was joined for a tenth of a second while
neither watched the other, so neither knew of it.

## A million seeds of the mesh alone

After that, 11 of the million from 8,000,000 failed. Three lost a live peer.

| seed | cause | cure |
| --- | --- | --- |
| 8471000 | A starved node could try no other route, and its clock ran on. | Its own lag is excused on a direct link too. |
| 8596678 | At 5% loss and 200 ms, a dial was unlucky twice, and only one test could set its clock back. | Three can. |
| 8514437 | The witnesses had dropped a node that the watcher's old roster still had. Their silence counted against it. | They say whom they have dropped. |
| 8401244, 8611683 | A peer woke and answered many probes late. That passed for congestion, which put other routes off for 2.6 s. | Only a probe sent after a slow answer confirms it. |

**The aim of a million seeds without a failure was missed.** These are left. All but the last report a loss late, and need two cuts that overlap.

| seeds | what happens | why it was left |
| --- | --- | --- |
| 6076341, 8775717, 9041817, 9154892 | A one-way cut turns into the opposite one. No path works in both directions at any instant, and yet an echo makes the round trip. | Heartbeats are periodic, so they cannot tell that from a path that worked. |
| 8120864 | One partition turns into another. | It was not traced. |
| 7007890, 8319852, 8596012 | A cut heals under a wrong MTU. TCP repeats an old small packet a second later, which is progress, and only then does the large one stall. | To count only whole packets as progress would lose peers on narrow paths sooner. |
| 8166899, 8953891 | The two halves of a test pass at different times, under cuts of large packets in opposite directions. | To discard a slow test would do the same. |
| 9199172 | It seems that each of two nodes has a roster in which the other is draining, so neither sends heartbeats. A new watch then meets a brief pause, and loses a live peer. | It needs two rosters that contradict each other, and no third node. |

## Two findings of the fourth audit, not cured

**A walled-in holder** passes small TCP packets and heartbeats, and nothing else. To it, and to its standby, the other is the one that has fallen silent, so the election is chance. If the
holder and its standby exchange nothing large, there is none, and a writer loses the holder after 4.4 s. The error is explicit and in time, but another reader was in reach.

The node would have to find out that the fault is its own, by tests to several third nodes, and then drop its links. That was not built. Overload or a narrow path elsewhere would fail the same tests, and
a node that dropped every link then would make things far worse. Channels are not stopped by such a wall, and the audit's runs on datagrams had no such finding.

**A client at a deaf node's door** waited 6.87 s. `a_caller_on_a_deaf_node_is_refused_in_time_whenever_it_comes` tries 48 timings with the worker elsewhere, and each is refused within 5 s. The likely story is that the
service had a worker on that very node. The connection is then accepted, and its first write waits for a second node, as promise 2 requires. The audit does not record which worker a client got, so that is not proven.
