# The cost of the mesh: resting peers, fewer wake-ups, and its own part in an overload

Date: 2027-01-10. Figures are from the simulator, without cores, unless a line says otherwise. "Before" is the mesh of `93ff0a8e`.

## The mesh filled a narrow network itself

The 24 runs on narrow networks had 184 false losses, against 110 at `c7121f03`. The first guess was that news crosses a queue of 3.6 s three times, and that nothing could be done but to wait longer.
A count of packets by kind and second showed otherwise. The losses came while 32 nodes first dialled each other, on a network of 1,280 packets a second:

- In the first second the meshes sent 2,685 packets, and 1,665 of them were the probes and knocks of trials. Each node had up to six trials, and each went on to TCP and two relays before anything had come back from any node.
- Behind the queue that this made, nodes gave their witnesses up for the next row. The 7 witnesses became 18, and gossip rose from 168 packets a second to 478. The queue stayed full for half a minute.

False losses in three runs (seeds 201, 203 and 205). The last column is no part of the target, and was added so as not to tune to one size.

| change | 32 nodes | 48 nodes |
| --- | --: | --: |
| Before | 180 | 1,662 |
| A late node keeps a witness that is still heard | 166 | 1,354 |
| A late node keeps its witnesses in any case | 168 | 1,366 |
| Witnesses keep their partners | 172 | 1,640 |
| **Two trials wait until any node has answered** | 4 | 428 |
| That, and the first of these | 4 | 336 |
| That, and one column less where there was one more | 0 | 428 |
| That, and no extra heartbeats behind a long queue | 2 | 882 |

The sixth row was kept. Its trials at first lost a node without UDP on a lossy path, which hears no answer until its knocks by TCP have passed. So two trials wait only while other nodes' packets still come.
With all that follows, the 24 runs have **6** false losses, all in one run. Among 48 nodes the three runs still have 650, so the cause is smaller and not gone.

## A change of the roster let all evidence lapse

A node's columns follow from its hash and the number of columns. So when the roster dropped a tenth of 10,000 nodes, nearly every node got three new witnesses at once. A new one needs two heartbeats for a proof, all evidence grew old meanwhile,
and every node probed every peer. Now the old witnesses get heartbeats for another 1.2 s. Those say that the node is leaving, or the old witness would send it tables unasked for 4.4 s more.

To keep the old witnesses for good would have been less code. But after many changes a node's three could lie in one zone.

| 10,000 nodes in ten zones, each watching 400 | before | now |
| --- | --: | --: |
| Probes and dials in the second of that change | 122,602 | 5 |
| The most from one node beyond its allowance, in any second; the bound is 200 | 303 | 44 |
| False losses, and false suspicions | not reached | 0 and 0 |
| The dead are lost after, in s | not reached | 3.4 to 4.4 |

A hub still sends 1.2 packets a second for each member, which is 13,500 there. That is within the check, which compares with the calm rate, but it is no constant.

## Two late verdicts on idle paths

- Under a longer `give-up`, idle peers reported a wrong MTU after 6.1 s. Their own hubs had vouched for the path until the node's first complaint. A complaint now says for how long the path has failed, and that takes the hubs' word back.
- Two slow hubs hid a wrong MTU, since their queue might be the node's own. A third hub that answers probes promptly, and no knock, now shows that it is not.

A filter that turns into silence is still late. To count failed knocks towards a cut on an idle path cures that, but `the_answer_of_a_node_that_has_given_up_ends_no_suspicion` is staged on the later verdict, and the change was not kept.
The seeds with two overlapping cuts were read again. In most, the node is heard between the two, which starts its time anew. They were not changed: 17 of 20,000 runs of the contract fail, against 16.

## The floor

A calm node must send six heartbeats a second, and nothing that it receives is urgent. So its floor is six wake-ups, each with one receive and one send, and no work for any peer.
Before, it woke for each beat, answer, knock and sweep, and each sweep read every peer's state four times.

## Resting peers

A peer against which there is nothing is reduced to 80 bytes, or about 105 with its place in the table, and leaves the table that is swept. A flag for each member says whether a resting peer is watched, so the oldest proof among them is one pass over two arrays.
A first version for the older mesh kept the whole state and only skipped it, which saved the time and not the memory.

A sweep that seems due before the next beat is made at this one. By then the dial has usually been answered, or newer evidence has come, and the sweep finds nothing to wake for.

## Answers wait in a third socket

The kernel already sorted a port's datagrams between two sockets by their first byte. A third gets witnesses' answers and routine knocks that come back, and nothing polls it. The thread reads it whenever it wakes, before it judges anything, and
times each datagram by the kernel's stamp. Probes still wake it. The simulator holds the same datagrams back. A routine knock at a hub waits up to 50 ms for a beat.

That makes evidence up to 167 ms older, and calm evidence reached 1,267 ms, where a test allows 1,250. Gossip now goes five times a second and not four. Beyond 1,024 nodes there are down to half as many witnesses, which more than pays for it:
at 2,000 nodes it is about 5,000 packets a second by the formula, where it was about 8,000. A witness writes its table out once for a batch of heartbeats.

To thin them out from 256 nodes on was a mistake. When 480 loaded nodes lost a zone of eight, 17 witnesses in place of 22 loaded some zones much more than others, and a queue of 20 s filled and stayed full, though no node was lost.
With 22 the deepest queue is 4.0 s, against 3.4 s before, and it drains. So that case is near a tipping point: behind a growing queue, extra heartbeats and unasked tables raise the routine from 9,000 packets a second to 16,000.

Not built: all three heartbeats at once, with one later wake-up for the answers. That is four wake-ups and needs no socket, but calm evidence would be 1.75 s old, and 1.8 s is stale.

Real nodes, debug builds, side by side on two cores that compilers shared. The counts are the kernel's, for the heartbeat threads, over 8 s. The changes were not measured singly.

| 60 nodes, 1,400 streams, 800 writes a second; one run | `c7121f03` | now |
| --- | --: | --: |
| Wake-ups a second of the median node's heartbeat thread | 17.8 | 6.6 |
| The same, on average, with witnesses and hubs | 21.3 | 11.8 |
| That thread's CPU, in ms a second, on average | 2.9 | 2.2 |

An eighth of those nodes are witnesses, against a sixtieth at the peak, and each has only dozens of peers. So the gain at the peak should be larger, but it has not been measured. While 100 nodes were still opening their streams on those cores, both versions woke 21 or 22 times a second.

A later run of 100 nodes of each version, side by side on two cores beside the whole test suite, took over a minute to open. There the new nodes gave each other up 45 times, which broke 52 promises, and those of `c7121f03` lost nobody.
The logs show 7,286 reports of nodes that did not answer. That fits the known issue of nodes that all wait for a core, but it was not traced, and the mesh of `93ff0a8e` was not run beside it.

## What else it showed

- A node whose UDP is blocked on a slow path gave each witness up just before the lifeline to it was dialled, and the next had to wait as long again. It had been in time by a few tenths of a second, which the older evidence used up. A new witness now inherits the wait of the last.
- Three scenarios had passed by chance. Two broke a link and took for granted that a side notices, which neither does once in sixteen times. In the third, a holder and its cut-off standby race for an arbiter that comes back, and the standby's win is a known issue. Each now stages what it had assumed.
- The crate has grown to 5,754 lines, and the aim is 4,200. No mechanism was removed.
