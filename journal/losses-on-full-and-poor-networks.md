# Two reports of loss on full and poor networks, traced

Date: 2027-01-08. Numbers: `driftline bench` without link-time optimisation, on a machine that other work overloaded.

## 204 writes that were not delivered

300 nodes ran the peak's load for each behind 40,000 packets a second, and [one run of three](channels-in-the-daemon.md#behind-the-full-network) ended with writes undelivered.
That run could not be had again, since on this machine the bench always saw a shortage of CPU too.

In four runs the backlog needed 23.0, 23.3, 23.4 and 24.5 s after the load had stopped, and every write arrived. In the one whose queue was read throughout, no packet was dropped until the nodes were ended and all said goodbye at once.
A bench that has seen no shortage of CPU stopped after 15 s, so it would have cut every one of them short. It now goes on while writes or moves make progress. What finishes late is still a violation.

**Some nodes were starved, though.** Streams stood still for up to 18 s while the median write waited under a second. A log of each node's budget showed nodes with 200 waiting peers at 0.85 packets, beside nodes with none at 7 or more.
All see the same queue, and only those that send are cut for it.

| p99 in `cargo xtask transport`, s | `full-uneven` | its writes/s | `full-twice` | its queue, ms |
| --- | --: | --: | --: | --: |
| One target for all | 5.6 | 22,397 | 15.0 | 16 |
| A floor that rises with the wait, up to five times | 4.7 | 22,390 | not run | |
| **A target that rises with the wait, up to twice** | 3.7 | 27,342 | 10.1 | 24 |
| The same, up to three times | 4.7 | 24,945 | 10.2 | 28 |

Behind a queue that is shorter than the target it changes nothing. On real nodes the p99 did not improve: it was 34 s with the last row, against 31 to 32 s. It is that of the streams which are offered more than they can carry.
Three further runs, with the chosen row, lost no write and dropped 2% of their packets. They had 4, 1 and 833 waits that the checker calls hangs, as it is not told of the network. Earlier runs had 18, 166 and 51.

## Streams that were lost on lossy, long and narrow links

The three workloads ran at once on one core, beside spinning processes. The lab's wire is made of threads, which had no priority when the losses were first seen.

| spinning processes | the wire's niceness | errors without a cause: lossy, long, narrow |
| --: | --: | --- |
| 60 | -20, as it is now | 0, 0, 0 |
| 150 | -20 | 0, 0, 0 |
| 60 | 15 | 601, 565, 575 |

The first report had 283, 584 and 638. In the last row the first nodes to be given up had not been heard for 4.4 s: the wire carried nothing, so they were cut off, by a fault that the history does not record.
That row also has the `CutOff` in place of saved bytes, and watches for a loss that still waited when the run ended. Those were not followed up.

Two runs with no such error seemed to lose a write of 4 MiB. Its two ends had a backlog of moves, and the bench did not count moves as progress.
They also show that such a write gets nowhere for as long as its ends keep moving faster than it can cross. One had waited for 156 s.

## A flood by the mesh

`a_full_network_only_delays_and_is_not_flooded` dropped 2.7 to 4.5% of its packets in five runs on busy cores, and at times over the 5% that it allows. Most of them were not the channels'.
The transport told of an overrun only when a peer had its turn, and after a cut none has until the queue has drained. Told at once, four runs dropped 0, 0.2, 1.8 and 4.6%.
The resting budgets of 24 nodes still add up to that test's whole queue.

## Random loss

A loss beside any queue cut a window by a fixed part. It now takes out only what stands in the queue. In `bulk-long-lossy` that gave 12.8 MB/s against 10.2.
To acknowledge every fourth or second packet, in place of every sixteenth, gave 10.4, and was left out.

On real nodes `lossy-links` still carries 6.8 and 5.1 MB/s, against 15.9 and 14.2 for `b43c8858` run beside it. `long-links` has 1.2 and 1.4 against 1.6 and 1.4. The p99 of `narrow-links` is 2.6 and 8.3 s, against 3.6 and 1.7.
A log of the windows gave the cause of the first. The fault lengthens paths that have already been measured, and the extra 2 ms pass for a queue until the shortest round trip is forgotten, after 60 s.
Until then `lossy-links` carries 2.5 MB/s, and afterwards 14.0 and 9.1. To forget sooner would let a standing queue pass for the path's length, and was not tried.

## A collapse behind a deep queue

40 nodes shared 5,000 packets a second and a queue of 4,000, with 2,000 pipelines. The queue filled as the links opened and never drained: over half of all packets were dropped, living nodes were lost, and two runs of two gave no report in 280 s.
The queue stayed full with the code from before [appeals](appeals.md) too. A round trip then takes 1.6 s, so no heartbeat proves anything. Every node probes every peer and replaces its witnesses, which all gossip.

| once six heartbeats in a row have been late on a full network | outcome |
| --- | --- |
| The least share for suspicion, and no appeal by TCP | The queue stayed full. |
| **That, and the rations of a crowded node** | It drained within 10 s. |

With that, 1,000, 1,500, 3,000 and 6,000 writes a second gave 5, 8, 13 and 15 MB/s, and lost nothing. So twice what the network carries lowers no rate. The second run dropped 5% of its packets, and the others under 1%.
The rule at first needed 32 nodes, and 24 on 3,000 packets a second still collapsed. With it, two runs of those dropped 8 and 12% while opening, one of 12 nodes on 1,500 none, and none lost anything.
The cost is that a death behind such a queue is reported after 12 s or more, and a filter late. So the rule leaves out clusters of under ten nodes. Test: `transports::meshes_behind_a_deep_queue_let_it_drain`.

**Nine nodes on 1,100 packets a second still collapsed** behind the same queue, which then holds 3.6 s. Two runs of two dropped half of their packets and gave no report in 70 s. That has [an entry of its own](bug-a-few-nodes-flooded-a-narrow-network.md).

At 4021da40, 300 nodes behind 40,000 packets a second were run three times, side by side. No write failed, and 1 to 2% of packets were dropped. Each run had 3,790 to 6,731 violations of promise 14.
