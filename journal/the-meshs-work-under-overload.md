# The mesh's work on an overloaded node

Date: 2027-01-10. While the peak's streams were being opened, heartbeat threads took 8 to 14.5 of 32 cores ([cheaper turns](cheaper-turns.md)). They outrank the main loops, so that slowed the opening.

## What they were doing

An eighth of the peak, 250 nodes on four cores, shows the same: 1.0 core of the four. The profile is flat, so the threads were made to count their work. That build spent 1.5 cores.

| for each node and second | opening | afterwards |
| --- | --: | --: |
| Wake-ups | 32 to 46 | 9 |
| Sweeps | 20 | 3 |
| Peers that those looked at | 1,070 to 1,890 | 19 to 180 |
| Of those, with stale evidence or suspected | 0 | 0 |
| Of those, with a question of the core's open | up to 1,500 | 0 |
| Probes, answers and knocks, beyond the routine | 7 to 99 | 0 |

The guess had been a loop of suspicion. But nobody was suspected, and no heartbeat was late. It was the main loops' lag that made the work:

- A core that misses an answer asks the mesh about that peer five times a second. The budget could not serve them all, so each stayed due, and was looked at in every sweep for nothing. That grows with the peers, and the peak has more.
- A stuck dial began a trial. The heartbeat threads answered at once, which refunded it, so the budget bounded nothing. Each first probe between two nodes also costs both an X25519.

## A second loop, in the simulator

Once heartbeat threads are themselves late, evidence grows old for all peers at once, and refunds let each node probe them all. Two things made that happen early.

- A thread sent one heartbeat at each waking, however late that was. So a wait of 200 ms for a core doubled each witness's period.
- Beyond 256 members, ages within 800 ms of each other shared the greatest. One node that was a little late made hundreds look stale.

## The changes

A node is *swamped* if more than 32 peers are unsettled while its main loop lags, its links overrun a queue or answers are slow.

1. Its peers take turns, 20 ms apart, and are swept only at heartbeats. One whose evidence grows old, whose report is due, or of which there is news, goes at once. So deaths and filters are as prompt as before.
2. It spends one probe a second on peers that are in touch and merely owe a frame. That is a bucket of its own, so the budget is left for real trouble, which frames that are stuck for 4.4 s count as.
3. If most of its peers are stale, or answers are slow, it gets no refunds and probes once a second. A peer that nobody has heard for 2.8 s still gets its last probe.
4. A node with over 32 peers makes up the heartbeats that it has missed.
5. Ages are shared within 500 ms.

Simulated meshes each watch 150 peers for 10 s. Every thread runs for 100 ms, and then waits for a random time up to the limit. Each cell is the probes, answers and knocks of a node in a second, and then all reports of `Unreachable` and of its end.
From the fourth row on, the nodes are also told that their links overrun a queue, which stands for a lagging loop.

| | 600 nodes, 200 ms | 600 nodes, 400 ms | 200 nodes, 1 s |
| --- | --: | --: | --: |
| Before | | | 81; 33,277 |
| 1 and 2, and 3 only for slow answers | 13; 0 | 78; 3,348 | 11; 30,691 |
| With 5 | 6; 0 | 72; 2,230 | the same |
| With all of 3 | 5; 0 | 6; 12,133 | 9; 30,678 |
| With 4 | 0; 0 | 8; 0 | 6; 1,203 |

So to stop the probes alone only traded them for reports. The fourth change removed their cause. The second row also gave six living peers up, since a peer that waited its turn seemed to have been asked long ago. Its second to answer now starts when its probe leaves.

A simulated node whose core asks about 49 peers sent 245 probes a second. With 49 or 399 it now sends at most 3, and wakes at most 12 times, which is a test.

Real nodes, an eighth of the peak on four cores, release builds without LTO, under `scripts/profile-bench`. The two ran one after the other on a busy machine, once each. An earlier run of the old build opened in 44 s, with the same 1.0 core.

| | opening, s | heartbeat threads meanwhile, cores | main loops, cores |
| --- | --: | --: | --: |
| Before | 49 | 1.0 | 2.7 |
| Now | 38 | 0.5 | 3.2 |

A first version had only the first change, and withheld refunds. It looked at a tenth as many peers, but still woke 24 times a second for the probes and knocks that the budget allows, which led to the second change.
Its one real run met a load of 650 on the host. Nodes were uninformed for many seconds, and 608 promises were broken, of which those printed were needless losses. The nodes' logs were not kept, so that is not traced.

## Priority

Heartbeats and tables leave by a socket with `SO_PRIORITY` 6 and DSCP CS6. Probes and knocks are not marked, since they must meet the queues that data meets. Marked datagrams overtake the others, so a pair now remembers 16 numbers against replays, and not 4.
The units have a high `CPUWeight`. What either gains was not measured.

The lender and the main loop's priority stay. A weight acts between cgroups, and they act between the threads of one, as when many nodes share a machine.

## Not done

- **The idle cost is as it was.** A calm node sends 6 heartbeats and 3.75 knocks a second, each is answered, and gossip adds the rest. The profile is flat, and two fifths of it are in the kernel. To halve it takes half the wake-ups and packets, and calm evidence is already 1.25 s old where 1.8 s is stale.
- **The crate has grown again.** No mechanism was removed.
