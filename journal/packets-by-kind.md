# The packets of each kind of load, and three that were not needed

**Problem.** At the peak each packet wakes a cold process, and 14,000 a second fill a core. Only plain writes were known to be at their least.

**Method.** A patch, which was not kept, logged each packet that a node received, with the kinds of its frames. Each kind of load ran alone on 100 real nodes at the peak's rate for each node or each instance, and the front door on 200 at its whole rate.
The figures are counts over 6 s of one run each. They leave out the mesh's heartbeats, and most handshakes, of which so few nodes need few.

| load | packets before | after | the least | of those before, bare acknowledgements | a second at the peak, before and after |
| --- | --: | --: | --: | --: | --- |
| A hop of `build` | 1.99 | | 2 | 0.01 | |
| A hop of `analysis`, in bursts of four | 2.28 | | 2 | 0.09 | |
| A record of a queue with 16 readers | 12.7 | **9.0** | 8 | 0.63 | 38,000; 27,000 |
| A request and its echo | 3.81 | **3.03** | 3 | 0.79 | 19,000; 15,000 |
| A connection at the front door, with four exchanges | 25.8 | **24.6** | | 2.56 | 13,000; 12,000 |
| A write to a log | 2.46 | | 2 | 0 | |
| A move of a stage | 14.8 | **14.0** | | 1.75 | 7,400; 7,000 |
| The launch and end of a short pipeline | 6 | | | 1 | 3,000 |

A log's write takes more than two only while its writer is on its reader's node, which among 2,000 nodes is rare. The earlier count of 3.2 was on 40.

A queue's record needs the write, a wake and a claim, since no byte may go to a node that has died; a feed and its answer; the grant, its confirmation, and the receipt.
The ninth packet is the heartbeats of holder and standby, and the feeds of confirmations on ticks, at ten records a second.

| change | its own gain | cost |
| --- | --- | --- |
| **A wake's deadline goes when its reader comes.** It had left a tick behind, which also fed the standby the confirmation. | A record: 12.7 to 11.2 packets, and 0.6 fewer wake-ups by timer | None |
| **A lone write is fed with its grant.** One feed and one receipt do for two of each. | A record: 11.2 to 9.0 packets, and 0.5 fewer wake-ups by timer | That write returns after three round trips, not two, or 30 ms later if the woken reader is silent. It is read as soon as before. |
| **A write or an attach is never a reply.** A reply cannot answer a reply, so an echo's receipt needed a timer and a bare acknowledgement. | An echo: 3.81 to 3.03 packets. A move: 0.8 fewer. As many wake-ups by timer. | A small echo waits for the sender's budget, as a large one did. |

No message has changed, so none of this needs a new protocol.

**A busy writer must not wait for claims.** The first rule put off any write that found the queue empty and no feed on its way. Fifty writes back to back then took 250 trips for 200. Now a grant that is not yet confirmed shows that the writer is busy, and they take 202.

**Wrong guess.** Feeds and closes were at first kept out of replies too. But a queue's standby is often on its writer's node, where the feed answers the write and the receipt the feed's answer. That cost 0.6 packets a record, and as many a connection.

**On a full network** the third change is not measured by the checks: `lab/sim/src/transports` does not mark writes as expecting an answer. With the mark, `busy_nodes_get_more_of_a_full_network_than_idle_ones` fails, at 24,500 writes a second for the 25,650 that it wants.
Its result depends on the seed. Seeds 1 to 7 give 22,100 to 27,000 without the mark, and four pass; with it they give 22,000 to 26,100, and two pass. The means are 25,000 and 24,900.
Ignoring the mark while the budget is congested gave 22,000 on the test's seed, and was dropped. So the test is as it was, and the transport meets its bound only on some seeds, with or without this change.

## Not kept

| idea | gain | why not |
| --- | --- | --- |
| A door pings a claimant with its answer, and not on the next sweep | 1.6 packets a connection, or 0.06 cores | A scenario loses the answer and lets later frames of its lane by, so that the echo proves a delivery that did not happen. The gain did not pay for restaging it. |
| Feed a grant before it is claimed, beside the wake | A round trip for the reader, and none more for the writer | If holder and reader both died, bytes would be in doubt that no read had asked for. Not built. |
| Seed a mirror without an offer | 2 packets a short pipeline, or 0.07 cores | A new message, and memory that the receiver has not agreed to. Not built. |

With 50 workers on 100 nodes, one run of 100 connections a second took **101 packets for each**, mostly desks' reports and stations' questions whether a connection still waits. Its cores were shared with two other runs. So the matching amplifies a backlog; that was not traced.

## All of a queue's readers move at once

In `rebalance.toml` such writes wait 98 ms at the 99th percentile. The queue group alone was traced on 400 nodes and four cores, where they waited 476 ms.

- Its 204 moves take up to three handshakes each: source and target, target and holder, and target and the new holder after the swap. In the first 140 ms hardly anything else ran.
- The stream stood still from the first millisecond, before any process was frozen. Its standby took in no feed for 130 ms, and then 183 at once.
- The moves themselves took 217 ms from request to running, of which a process was frozen for 2.2.

So the stream waits for a core behind other nodes' handshakes. With free processors, in the simulator, the longest write takes 28 trips while 60 readers move, which is about 3 ms on one machine.

**Tried.** The holder's own reader moves last, so that no other move puts the swap off, and readers that are not moving are woken first. That is the commit "Let a holder's own reader move last, and wake readers that stay".
In the simulator the first made 21 of those 28 trips, the second 25, and both 25. On real nodes, with 50 readers on a machine whose load average was 600, the runs of one build differed by more than the builds did. It was taken out.

**What stands in the way.** The handshakes must be cheaper, or run at a lower priority than streams, on every node of the machine. The front door's 27 ms fall in the same second, and were not traced.

**Did these changes make it worse?** On 32 cores the queue's p99 was 116, 99 and 66 ms at 5f87f94b, and 127, 171 and 127 at 6e6ecc01; the front door's 55, 25 and 36, and 56, 65 and 75.
On 14 cores of a shared machine, in turn, the cause was not found, since one build's runs differ by more than the builds do:

| p99 of the queue's writes that meet a move, ms | 5f87f94b | de285743 | with only these changes | 6e6ecc01 or a little later |
| --- | --- | --- | --- | --- |
| The queue group alone | 41, 46, 73, 146 | 73, 168, 289, 63 | 77, 381, 55, 141 | 59, 75, 123, 68 |
| A short form of the whole workload, seeds 1 to 3 | | 464, 423, 223 | 239, 278, 411 | 238, 439, 245 |
