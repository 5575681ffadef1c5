# A witness that knows nothing passes for the silence of all

Date: 2027-01-10. **Cured**, as [the last section](#the-cure) tells. The others are from before that.

## How it showed

Half the peak, with nodes killed and cut off on 32 overloaded cores, had 13 to 71 errors without a cause, and late errors after up to 71 s ([the targets](growth-targets.md)).
Those runs kept no history, and were not repeated. Two smaller ones were traced instead, each once, on six cores that compilers shared. Both used the mesh of `93ff0a8e`, from before [its cost was cut](the-cost-of-the-mesh.md).

## With the same load for each core, no living node was lost

188 nodes carried three sixteenths of the workload. They got 4.3 cores, and were overloaded for 98% of the run. The checker found 80 late errors and nothing else.
The ten that it printed all followed the partition, and were 0.01 to 0.44 s late. A loss is due after 4.4 s, which leaves an overloaded main loop 0.6 s to pass it on. That this is the cause was not shown.

Untouched writes waited 44 s at p99, but writes waited 26 s in the first half second, before any fault. So this run says nothing of what a fault adds.

## With 1,000 nodes, the false losses began before any fault

1,000 nodes carried 6% of the workload, which is five times as many nodes for each core as in the runs that failed. Each verdict was logged with the state behind it.
Living nodes gave each other up from 253 s before the first fault, while the streams were being opened, and about 290,000 times in all. The bench gave up when a restarted node was not ready within 90 s.

A hundred of the nodes made 1,726 verdicts in the first nine seconds of that.

| at the verdict | of 1,726 |
| --- | --: |
| The node had a fresh proof of fewer than 100 of the 1,000 members | 1,711 |
| One of its witnesses was answering | 1,550 |
| It counted itself as late | 1,557 |
| No probe to the peer was outstanding | 1,374 |
| Its heartbeat thread had never been 250 ms late | 713 |

In the first eleven, a table that the node could read had come within half a second, and at most 8 members were fresh.
So the node that judged was mostly in touch with a witness, and that witness had no news of anybody. Three rules then meet:

1. A table says nothing of a node that its witness has not heard of lately. A witness that is new, or whose gossip has stopped, sends the same table as one in a dead cluster.
2. `LossCause::Silent` needs only that no news has come.
3. While answers are late, a node sends one probe a second and no last probe. So most peers are given up without having been asked.

Why the witnesses knew nothing was not logged. They may have been starved, or new: nodes replace a witness that is slow to answer, and each new one adds gossip.

Two guesses were wrong for this run. Unreadable versions of the roster were not the cause, since the last had come 11 s or more before those eleven verdicts.
Nor is a stalled heartbeat thread on the judging node needed, as the last row shows.

The errors that came after a minute were not traced. The news of a loss comes out of the same budget of one probe a second, so a node that has given up hundreds of peers needs minutes to tell them.
That would explain them, and only 8,297 of the false losses were logged as told by the other side. But a peer that has already given up logs nothing, so it is a guess.

## In the simulator

200 meshes of `47f448a1` each watch 29 others, and are slowed for 30 s with no fault.

| each datagram takes | false losses |
| --- | --: |
| 0.1, 0.2, 0.3, 0.5 or 0.8 ms of one core that all share | 0 |
| 1.5, 3 and 6 ms of that core | 1, 39 and 0 |
| 10, 30, 60 and 120 ms to send, on each node | 0, 403, 4,239 and 5,632 |

The case of 60 ms is `starved_nodes::heartbeat_threads_that_all_run_slowly_lose_nobody`, which is expected to fail. It has the same outcome as the real run. Whether it has the same cause is not known.

A cure has to tell a witness's ignorance from a node's silence, and must still let a node that is cut off with only its own witness give the others up within 5 s. None was tried.

## Nodes that all stand still

A node that wakes from a pause longer than `give-up` gives its peers up at once. Giving them 250 ms to answer, as after a shorter pause, is a change of one line in `Mesh::on_time`. It cures two of the three expected failures:
`nodes_that_have_waited_for_a_core_past_the_deadline_lose_nobody` and `a_standstill_among_nodes_that_are_short_of_a_core_needs_no_explanation`.

It was not kept, because it breaks `mesh::after_a_pause_beyond_the_deadline_the_loss_comes_before_any_frame`. A node that alone was paused would act for 250 ms on frames of sessions that its peers have ended.
The drivers would have to hold all frames back until the peers have answered. That test also wants the loss within 10 ms of waking, where the promise allows 500.

## A share of the processor

No CPU weight was set. The node's unit holds its users' programs too, so a high weight for the unit would put them ahead of all else on the machine. That needs more care than one setting.
No weight would have helped in these runs, where the rivals were other nodes in the same cgroup. The lender and the main loop's priority stay, and their worth was not measured.

## The cure

Silence now counts only where somebody was listening and asking. There are two rules, and the datagrams are unchanged.

- **Witnesses that do not keep up say nothing.** A node is *uninformed* when more than six of its peers are stale, some answer has lately taken 600 ms, in the network or in a socket, and either most members are unheard or a missed peer has turned out to live while something waited as long for a core.
  Until 2.6 s after that it gives nobody up for silence, sends one probe a second, and reports `Unreachable` as ever. A node that is cut off with its own witness gets no slow answer, so its verdicts are on time.
- **Nobody is given up unasked.** A late node sends its last probes too, unless it is uninformed, and a peer that the budget has passed over has a second to answer.

A witness's own heartbeats also go ahead of its tables. The figures are false losses in 30 s, among 200 simulated meshes that each watch 29. Each row adds to those above it, but for the two that were taken out.

| | 30 ms to send | 60 ms | 120 ms | 3 ms of one shared core |
| --- | --: | --: | --: | --: |
| Before, from the table above | 403 | 4,239 | 5,632 | 39 |
| Most members unheard, and slow answers. Five probes in vain still give a peer up | 5 | 5 | 10 | 27 |
| Own heartbeats first; and tables that have waited 1.2 s are dropped (taken out) | 217 | 17 | 24 | 27 |
| A second to answer | 46 | 10 | 28 | 27 |
| A missed peer that turns up counts too; and answers take turns with tables (taken out) | 19 | 15 | 28 | 0 |
| No verdict from probes alone, while uninformed | 0 | 0 | 0 | 0 |

Dropping old tables looked like a bound on the backlog. But it turned late news into no news, and left tables that knew just enough to be believed. And probes in vain prove nothing where they may still lie in the asker's own queue.

The same 6 of 10,000 fresh runs of the contract fail before and after, since few of them have seven peers.

**The last row went too far.** Behind a full queue some peer is always missed, so the dead were kept too. `cargo xtask mesh-overload` did not check that, and now does. A peer that turns up now counts only beside a wait for a core: an answer that its sender held for 600 ms, or this node's own sending.

| a loaded cluster loses a zone; last loss and deepest queue, in s | 480 nodes | 120 nodes, with 100 peers each |
| --- | --: | --: |
| Without these rules | 4.5 and 3.4, in [an earlier run](two-verdicts-in-the-mesh.md) | 13 and 19 |
| The last row above | 23 and 3.1 | never, and the queue stays full |
| Now | 4.6 and 3.1 | 21 and 18 |

The three cases of slow sending still have no false loss. The shared core has 21 again: that model delays a datagram before its arrival is stamped, so its wait looks like the network's.

100 real nodes on two cores, with 100 writes a second, were each stopped by a signal for up to 2.5 s, and let run for 0.1 s, again and again for 25 s. The old and the new ran side by side, once, before that last narrowing. 2,037 writes failed before, and none after.
The checker was not told of the stops, so it held the reports of `Unreachable` against both.

What remains:

- A side of a partition whose own answers stay slow reports its lost peers in time, and gives them up only when the answers are quick again.
- Where every simulated thread waits up to 3 s for each 20 ms of a core, 7 of 5,800 watched peers are given up. With 2 s none is.
- Nodes that all stand still for longer than `give-up` still lose each other, as told above.
- Witnesses that alone drop to 120 ms a datagram, from one moment to the next, are given up by the hundred. Nobody hears them, and they answer no probe for 2.6 s.

## An independent test

Real nodes, 16 to 40 of them, ran 7ff1b3bb beside a build from before these rules. Each case ran once, on one to three cores that other work shared, so most runs were overloaded for much of the time.
No byte was lost or repeated in any run, and the bench counted no living node as given up. Cuts and pauses of 1.4 s, and cuts of 10 s under a `give-up` of 30 s, caused no error. But many errors were late, with both builds.

| late errors | before | 7ff1b3bb |
| --- | --: | --: |
| 20 of 40 nodes are partitioned | 8 | 74 |
| The same, in one direction | 654 | 872 |
| A zone of 10 is paused for 8 s | 193 | 193 |
| Kills, pauses and partitions of up to 24 nodes, in turn | 267 | 1,155 |
| The first 30 s of `overlapping.toml`, at 15% of its rates | 829 | 368 |

- **A woken node with many peers hears of its losses late.** In the paused zone, one node's log has them spread over 0.8 s, where 0.5 s are allowed. The equal counts suggest that CPU is not the cause. It is not traced.
- **A short side of a partition kept its peers until the healing,** 6 s later, in one run of `partitions_and_pauses` on overloaded cores. It had reported them after 4 s. That fits the first of the limits above: such a side has no news of most members, so one slow answer makes it uninformed. It was not staged.
- Seven errors had no cause that the checker knows, in two runs with many overlapping faults, and four with the older build. They are not traced.

## A healthy node has no excuse

`partitions_and_pauses` then failed on a quiet machine too, with 188 late errors, probably because one slow answer made the small side of a partition uninformed; that run was not traced.
A node is now uninformed only if its own datagrams have also waited 200 ms to be sent within the last 4.4 s, so a healthy node believes slow witnesses again, and the figures above are from before this change.
