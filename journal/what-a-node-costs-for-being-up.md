# What a node costs for being up

**Problem.** At the peak, heartbeat threads took 2.0 of 29 cores, and 4.5 during the opening. An idle node sends 24 packets a second, where the floor sends 12.

## Every packet and wake-up

Packets and the heartbeat thread's wake-ups were counted by a build with counters, on 260 real nodes in the calm. Gossip is by its formula for 2,000, and the other threads' timers are from the code.
The cores are `perf`'s, on the whole peak at de285743, without LTO.

| for each node and second | packets | wake-ups | cores at the peak | what needs it |
| --- | --: | --: | --- | --- |
| Heartbeats | 6 | 6 | 1.5 in the threads of nodes that are no witnesses | Evidence stays fresh with one witness left: three periods and the gossip are 1.7 s, of 1.8 |
| Witnesses' answers | 6 | 0 | 0.4 in the 32 witnesses | Each carries the stamp that the next heartbeat echoes |
| Gossip | 2.5 | 0 | within that | The same sum |
| Knocks at three hubs, and back | 7.1 | 0 | 0.09 more in the hubs | A wrong MTU on an idle path is a loss within 4.2 s, of 4.4 |
| Probes and their answers | under 0.1 | 0.2 | 0.015 for their keys | A move's target asks after the process's peers |
| Sweeps over the peers that are awake | 0 | 0, since the 3.6 ride on beats | 0.36, within the first row | |
| The watchdog's look; the lender's alarm | 0 | 0, but a system call each at every beat | 0.03; 0.05, within the first row | A starved loop is seen within a beat, and lent its priority |
| The arbiter's lease | 0.8 by TCP | 0.8, and the timer wheel's | 0.12, and 0.07 in the arbiter | The lease is renewed every 2.5 s |
| The loop's ticks and chores | 0 | 4, mostly beside other work | 0.05 for the books | |
| The loop's calls to the mesh | 0 | | 0.14 | First contacts |

A node that is no witness already wakes once for each beat, and for almost nothing else. The difference from the floor's packets is the knocks and the gossip.
**No packet was removed,** since each rate is one term of a sum in `limits.rs` that has under 0.2 s to spare.

## What was removed: work for each member and each peer

A fifth of the threads' time was the cache's misses in three places.

- Each witness's answer raised two times for each of 2,000 members, which is 32 KB, six times a second. An age that covers a whole block of 64 places now raises only a floor under that block.
- Each sweep read all proofs twice, to find the oldest among the resting peers. It now reads the floors.
- Each peer that a sweep looks at was found in the roster by its identifier, for three misses. It now keeps its place.

No decision changes: the traces of ten seeds of `xtask mesh`, and the figures of `mesh-scale` for 1,000 nodes, were the same to the byte.

The whole peak under `perf`, one run each. The later commit has others' work too and was less overloaded, so only the rows for single functions are this change's, and those roughly.

| cores in heartbeat threads | de285743 | 63ee57c1 |
| --- | --: | --: |
| Taking tables in, on nodes that are no witnesses | 0.11 | 0.09 |
| Taking gossip in | 0.05 | **0.07** |
| Waking and admitting resting peers, with the passes over the proofs | 0.12 | 0.06 |
| Reading a swept peer's evidence | 0.10 | 0.05 |
| The same, during the opening | 1.02 | 0.55 |
| All | 2.00 | 1.88 |
| All, during the opening | 4.39 | 4.45 |

**The gain is 0.1 cores, where 0.35 was expected.** The wrong guess was that the floors would make tables free. Taking them in costs what it did, and a witness pays a little more for each single place.
Probably real tables have many more runs than calm ones in the simulator, so that most blocks are split. The runs were not counted.

## Considered, and not built

- **Knocks at two hubs,** and at the third only in doubt. It would save 2.4 packets and about 0.07 cores, but a hub's failure would then start its replacement's test 0.3 s late, and the sum has 0.2.
- **Letting the loop beat** when it is awake anyway, which at the peak it is a hundred times a second. That could save the 0.3 cores of the heartbeat thread's sleeping, but the loop would send under the mesh's lock, and a starved one would silence its node.
- **A witness that speaks first.** If a node echoed a table at once, its proof would be a period younger, and four beats a second might do for six. Every rule about hops and echoes would have to be argued again.
- **Proofs kept as runs,** in place of blocks. A witness takes in 29,000 single places a second, which would split them.

## What stands in the way

Before the change, 0.9 of the 2.0 cores were the kernel's: 0.43 for sending, 0.28 for sleeping and waking, and 0.12 for receiving. Only fewer packets or beats would lessen that.
