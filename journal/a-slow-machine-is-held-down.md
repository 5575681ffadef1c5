# A slow machine is held down

**The question.** At [the calm peak on real machines](the-calm-peak-on-real-machines.md), a machine that was briefly short of CPU stayed deaf for up to 136 s. Nothing was captured.
So: when one machine of 32 loses most of its CPU for 10 s, in the opening and in the calm, what does it receive, by kind, and which threads get its CPU? And which of those keeps it down afterwards?
One machine cannot answer that, since all its nodes share one scheduler and no network. The suspected load is the sum of what 1,940 nodes may each send, so a smaller cluster would shrink the very thing that is in doubt.

## What it receives

016e3fdf, without LTO, ran `tessel-peak.toml` on 32 virtual machines of 8 cores. They are joined by tunnels, and all of a machine's packets pass through one thread there, as they would through a card with one queue.
Real-time threads took 60% of each core of one machine for 10 s, as the opening began. A capture on each machine counted packets by kind, and the scheduler's counters gave each thread's time.

**The machine was deaf for the remaining 337 s of the run.** Round trips to it reached 60 s, the opening took 172 s, and living nodes were given up 73,414 times.

| packets a second into it | a calm machine under the full load | 6 to 10 s after it had its cores back | 14 to 18 s after | 70 s after |
| --- | --: | --: | --: | --: |
| Channels' data | 9,100 | 530 | 760 | 3,700 |
| TCP, but for the bench's and the arbiter's | 0 | 26,800 | 44,500 | 49,400 |
| Of that: SYN and RST | 0 | 20,700 | 44,300 | 30,800 |
| Probes, direct and passed on | 10 | 7,600 | 11,700 | 3,800 |
| Hellos | 65 | 2,500 | 7,200 | 0 |
| Knocks by UDP | 220 | 2,700 | 3,500 | 1,000 |

- **It was short of one thread, and not of cores.** The tunnel's thread ran for 98 to 100% of the time, while three or four cores were idle. The nodes' main loops took 1.3 to 1.9 cores, and their heartbeat threads about one.
- **Two thirds of the packets were TCP that nobody wanted any more.** A knock or a lifeline is one token of the mesh's budget. Behind a queue the two kernels make it some twenty packets: each repeats its SYN or its SYN-ACK for 5 s, and every late SYN-ACK is answered by a reset.
- Nothing fell with time. Every node spent its five tokens a second for as long as the machine was slow, and every stuck link and dial repeated itself each 0.4 s.

## The cure

A peer that answers nobody gains nothing from another carrier or another try, and the witnesses say for free when it is back. So:

1. A trial knocks by TCP only if some node has been in touch with the peer since it began, or if this node may be the one that is cut off.
2. A lifeline is dialled only to a witness, to a peer that has answered through a third node, or where the node's own UDP fails.
3. A repeat of a packet or a hello waits for as long as the peer has been silent. The mesh tells the transport when that begins and ends.
4. A peer that is late or unreachable gets no rounds or knocks, and probes at growing gaps.
5. A queue at the peer's end, as the witnesses report it, slows a trial as one at this end always did.

In the last 2.6 s before a loss, 3 and 4 are off, so no verdict rests on fewer tries than before. No message has changed.

`cargo xtask mesh-overload` has the case: 320 nodes, of which 20 are behind one queue. That takes twice the calm 2,341 packets a second, but for 10 s only half of them.

| in the simulator | given up | worst second, packets | longest queue, s | the queue lasts, s |
| --- | --: | --: | --: | --- |
| None of the five | 4,299 | 28,367 | 60 | for good |
| Only 1 | 0 | 13,877 | 48 | for good |
| Only 2 | 4,300 | 27,809 | 60 | for good |
| Only 3 | 4,417 | 28,365 | 60 | for good |
| Only 4 | 4,302 | 27,285 | 36 | for good |
| Only 5 | 4,039 | 18,486 | 58 | for good |
| All but 1 | 4,152 | 17,844 | 12 | 43 |
| All but 2 | 0 | 12,063 | 12 | 46 |
| All but 3 | 0 | 10,234 | 15 | for good |
| All but 4 | 0 | 10,216 | 9 | 30 |
| All but 5 | 0 | 12,914 | 10 | 32 |
| **All** | **0** | 10,200 | 9 | 31 |

"For good" is the whole minute that was run. No one change is enough. The fourth gains nothing here, where twenty slow peers use up each node's budget anyway. It is for a single slow peer, which its watcher now probes at most 4 times in 20 s.

With the first four, the older cases gained too. Writers to slow readers sent 8 and 6 probing packets a second, against 15 and 19, and had recovered after 8 and 10 s, against 15 and 23.
The same 11 of the mesh's first 10,000 seeds failed before and after, each by a late loss.

| on 32 machines, one run each | deaf for, s | opening, s | living nodes given up | violations |
| --- | --: | --: | --: | --: |
| Before; 60% of one machine | 337 | 172 | 73,414 | 3,966 |
| Changes 1 to 4; the same | 18 | 37 | 0 | 1,529 |
| All five; 60% of two machines, from 3 s before the opening | 0 | 22 | 0 | 0 |
| All five; 60% of one and 80% of another | 0 and 13 | 26 | 0 | 0 |
| As it landed; the same, on other machines | 7 and 12 | 26 | **147** | **106** |

The 1,529 were reports of unreachable nodes, and hangs. Those that were read were true: the checker is not told of such a theft, and excuses only a main loop that waits for a core.
That run led to the fifth change. With the queue down to a second or two the peers were in touch again, and TCP's knocks and tests kept the tunnel full for 15 s after the cores were back.
The same theft in the calm of that run made no queue and no extra packet.

The last run's losses came during the theft, and the first ten were all of two nodes on the machine that had a fifth of its CPU. There each heartbeat thread waited for a core for half of the time. Both machines were through the opening within 7 s of having their cores back.
So a slow machine is no longer held down, but one that is slow enough still has nodes given up. The violations were the errors that followed.

## Only among many

With all five at every size, three scenarios of 3 to 8 nodes failed. A node whose UDP was blocked, and which was starved or lost three packets in ten, was given up; those two passed again without change 1.
And a node that woke from a pause looked late, so change 5 put its detour off. Two of the simulator's first 10,000 seeds had a late error too, and were not traced. One of them is pinned as a failure on main.

The harm is a sum over the members, and 64 of them can send a machine only a thirtieth of what was captured. So all five apply only in a roster of more than 64, and smaller clusters behave as before.
**That confines those weaknesses, and does not cure them.** Among 66 nodes, 40 seeds of each of the first two cases lost nobody. The detour after a pause was not tried there, and is probably still late.
The random seeds have few nodes, so they no longer reach this code. While they did, they lost, repeated and misrouted nothing.

## An independent test

**In the simulator,** 37 kinds of fault ran at five lengths, from 1.4 to 27 s, under a `give-up` of 4.4 or 30 s, with the five changes on and off.
They were pauses, cuts and partitions both ways and one way, blocked UDP, wrong MTUs and partial healing, some on a starved, distant or lossy node.

- Among 12 nodes, with 10 seeds each, all 185 results were the same to the millisecond.
- Among 66, with 5 seeds each, no more peers were lost, and no worst report or loss came noticeably later.
- There, three cases with a node that loses 10% of its packets recovered later, at worst: 1.9 s against 0.2, 1.8 against 0.2, and 3.3 against 1.3.

**On six real nodes,** with and without the limit of 64, the faults were kills, pauses, cuts, partitions, blocked UDP and a wrong MTU.
On a calm machine, errors came within 4.44 s and new connections within 1.1 s of healing. Cuts of 1.4 and 2.5 s lost no stream, nor did those of 12 s under `30s`. No byte was wrong.

**Five plots of the audit** ran twice without the limit, on a shared machine. At a load of 83 to 204 they had 22 findings, and at 81 to 123 one. The old code had 3, at 140 to 167.
Those that were shown were slow moves and stalled writes, some begun before the fault. The load is the likely cause, but no quiet run showed that. The latest error came after 4.50 s, against 4.39 s.

Reading found that a draft's probes waited 15 s at once, and did not double. That was fixed. No real cluster of over 64 nodes was tried.

## Wrong guesses

- That costly handshakes kept the machine down. Its cores were idle.
- That the heartbeat threads' priority starved the tunnel. Once the cores were back, the tunnel waited for one for under 1% of the time.
- That to back the repeats off by their own wait would do. Each new write began again at 25 ms, and each late packet from the peer ended the back-off. So the wait is the peer's silence, and nothing but the mesh or progress ends it.
- That a peer which is late but in touch should get no rounds either. That changed nothing in the simulator, and was dropped.

## What is left

- **The first two seconds still make load,** four times the calm in the simulator. Until its evidence is old, a slow peer cannot be told from a cut, for which a detour is promised within 2 s.
- So a machine that slows too abruptly is still given up. At a quarter of its calm load the simulated zone has 4,006 losses, though its queue is gone after 44 s.
- A stream whose two nodes alone find each other again, unseen by any witness, may wait up to 15 s longer under a long `give-up`.
