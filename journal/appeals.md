# A peer is asked many times before it is lost on a lossy path

Date: 2027-01-08. Numbers: the simulator's meshes, without cores, 120 s for each run. [docs/mesh.md](../docs/mesh.md#probes) describes the result.

## The problem

Two scenarios lost living peers: 150 nodes whose network suddenly drops half of all packets, and two nodes without UDP that lose 30%.
At half, one round trip in four succeeds, and a peer that gets no rounds is asked three times before its deadline. Without UDP all questions share one lifeline, and four losses of one segment hold that up for longer than the deadline.

## Options

The first three were ruled out by reasoning.

| option | why not, or why |
| --- | --- |
| Slow every clock down while packets are lost | The first seconds are the dangerous ones, and a node has few answers to judge by then. Deaths would be late. |
| Lose a peer only on a network that is proven clean | A partition can leave a node no witness, and all its errors would be late. |
| Always ask fifty times | 300 peers would send 12,000 probes a second to a node that is only short of a core. |
| **Ask fifty times on any sign of loss, and make the verdict wait for that only on strong signs** | Chosen. A node with few peers can afford all its appeals in time. One with many soon has strong signs. |

## What each change gained

Runs that lost a living peer. Each row adds to those above it. The queue adds 50 ms each way, and the policer nothing. In the last column one node has no UDP.

| | 150 nodes, queue, 50% | 40 nodes, policer, 50% | 2 without UDP, 30% | one of 40 without UDP, 30% |
| --- | --: | --: | --: | --: |
| 1. Appeals, with TCP out of the ration for connections | 1 of 2 | 10 of 10 | 0 of 300 | 20 of 20 |
| 2. TCP within the appeal's own ration, and a full network is a sign too | 1 of 2 | 10 of 10 | 0 of 100 | 19 of 20 |
| 3. A knock of full size starts the appeal anew. Strong signs last 10 s, and lateness without UDP is one | 0 of 2 | 0 of 10 | 0 of 100 | 3 of 20 |
| 4. A node that hears nothing tries its hubs by TCP, and any pair that has needed TCP appeals by it | | | | 4 of 30 |
| 5. Without UDP, an appeal that succeeds is a strong sign | | | | 0 of 30 |

With the corrections below, no peer was lost in 1,316 runs of 26 such settings: 2 to 150 nodes, idle and busy, at 5 to 50%. Those settings had been used for tuning.
30,000 seeds of `cargo xtask mesh` fail in the same three as before. Appeals have not been tried at such losses on real nodes.

## Wrong guesses

- **That silence was the only false verdict.** Behind a policer nearly all were for stuck frames. A dial had been refused, and for 4.4 s after a refusal knocks that pass set no clock back.
- **That an appeal which takes 1.2 s puts nothing off.** A watch that begins late has only 350 ms, and 134 of 6,000 seeds failed. An appeal now catches up by eight rounds in a sweep.
- **That only a lossy path has misses.** Cuts that heal in turn have them too. It takes three separate spells, and an answer gets 50 ms to come out of order.
- **That the budget of 800 packets in 20 s was kept,** since the scenario's own seed passed. 16 of 30 seeds exceeded it, by up to 20%. With half the ration for crowded nodes 6 of 18 did.
  Once probes counted beside heartbeats in finding the drops, 1 of 30 did, by 6%. A first form of that took a policer for a queue, and put its deaths off to 12 s.

## Cost

| a node dies, while | it is lost after |
| --- | --- |
| 5% are lost behind a queue, or half by a policer, among up to 40 nodes | 4 s in the median. Now and then the policer is taken for a queue, and it takes 7 s or more. |
| half are lost by a policer, among 150 nodes | 7 to 9 s |
| one of 40 nodes has no UDP and loses 30% | 4 s in the median, and 13 s at worst |
| a queue drops 20% or more, among 8 nodes or more | 8 to 33 s, by the [older rule](bug-suspicion-fed-the-overload.md) for such networks |

Tests: `lab/sim/tests/scenarios/lossy_paths.rs`, and the two scenarios above.

## A policer that passed for a queue

Among eight nodes that lose half of all packets, about one death in fifty was late, by up to 4.6 s. Answers that a lifeline had repeated were slow, so the misses before them counted as a queue's drops, and enough of those put verdicts off.
To time only the answers that came by UDP left 13 of 640 seeds late, probably since a question that has waited in a lifeline is answered by UDP too. Drops now put verdicts off only if no answer has been quick for 1.8 s, or the links overrun a queue. That left 1 of 640, at 5.7 s.
