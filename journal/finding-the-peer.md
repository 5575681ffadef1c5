# Finding the peer: push and redirect, against chains, a home and a relay

**Problem.** When a reader moves, its writers must find it. Push and redirect was chosen by reasoning. So the three known rivals were built, each as one
commit on 505b827. They are in the history, merged without their changes: `git show 4eac9fc`.

| design | commit | how it works, and what was done to give it its best chance |
| --- | --- | --- |
| push | 505b827 | The old node tells the writers, who attach again. Latecomers get a redirect, and the directory is the last resort. |
| chains | 4eac9fc | The old node forwards. Attachments outlive the move, answers go directly, and the first forwarded frame earns its writer the address. Hops watch each other, and the push and the directory mend a broken chain. |
| home | f6ed8d3 | Only the birth node says where an inbox is. Writers are turned away at the seal, so their questions wait there for the commit. Links to it are kept open. |
| relay | 6e55e61 | All passes through the birth node, which alone hears of a move and holds frames during it. Attachments outlive the move. Two ends on one node skip the detour. |

## Speed

Real nodes on 32 cores that ran nothing else, the builds in turn, by `scripts/compare-designs`. It keeps every group and rate of the standard workloads, but
**cuts them short**: `pipelines` to 10 s, `storm` to 12 (4 of them at 5,000 moves a second), `rebalance` to 15. Seeds 9101 to 9103, and 9104 to 9106 for
`rebalance`. No run had a violation, and every move completed. The host was shared: during the second seed the cores waited for it for 772 s in all, against 56
and 144 s in the first and third. So each run is given. Other figures are medians.

| p99 of writes that meet a move, ms | push | chains | home | relay |
| --- | --- | --- | --- | --- |
| `pipelines` | 1.63, 1.64, 1.71 | 1.68, 1.95, 1.66 | 1.70, 14.86, 1.70 | 1.87, 9.15, 2.96 |
| `storm` | 2.39, 2.83, 2.32 | **1.78, 3.33, 1.70** | 3.58, 5.21, 3.55 | 1.74, 2.92, 1.92 |
| `rebalance` | 40, 33, 28 | 92, 61, 43 | 85, 81, 58 | 30, 55, 48 |

| | push | chains | home | relay |
| --- | --- | --- | --- | --- |
| p50 of all writes, `pipelines` / `storm`, ms | 0.19 / 0.22 | 0.20 / 0.21 | 0.19 / 0.20 | 0.36 / 0.30 |
| cores, `pipelines` / `storm` | 5.1 / 13.4 | 5.4 / 12.8 | 5.3 / 13.5 | 7.7 / 15.7 |
| CPU of the busiest node over the mean, the same | 1.4 / 1.7 | 1.4 / 1.6 | 1.4 / 1.7 | 3.0 / 3.1 |
| memory, `rebalance`, GiB | 1.41 | 1.41 | 1.41 | 1.29 |

The `rebalance` row decides nothing: on three other seeds push itself gave 37, 109 and 69.

## Hops and losses

In the simulator, by `lab/sim/examples/tradeoffs.rs` (copy it into a checkout of the commit). A pipe's ends are both away from its birth node.

| | push | chains | home | relay |
| --- | --- | --- | --- | --- |
| hops of the first write after 1 / 5 / 20 moves | 1 / 1 / 1 | 2 / 6 / 21 | 1 / 1 / 1 | 2 / 2 / 2 |
| hops of the next | 1 | 1 | 1 | 2 |
| hops of a write that just meets the seal | 5 | 4 | 6 | 6 |
| frames for a move, with one idle writer | 12 | 8 | 15 | 11 |
| of 1,807 pipes with no end on a node that loses power: lost at once | 0 | 0 | 0 | 81 |
| lost at their next move | 0 | 0 | 80 | 7 |
| failures in 2,000 random seeds | 0 | 2 | 165 | 197 |
| of those, drains that never end | 0 | 0 | 55 | 56 |

With a home or a relay, a node's death takes about one in N of *other* nodes' streams along, and a node cannot be drained while a stream that was born on it
lasts. Both are the design's. The other failing seeds all had faults in them, and were not traced: some will be bugs of a first version, so those counts
rank nothing. Nor does the relay's loss of 7 later, or its one stop for a write left with a single copy when its birth node lost power after a move.

## Decision

**Push and redirect stays.** The home is no faster and loses streams. The relay loses streams and costs 17 to 51% more CPU.

Chains are the real rival: a tie on `pipelines`, and about a quarter better on `storm` in the two quiet runs. Presumably that is because fifty senders need not all
attach again at once; it was not profiled. Against that, an idle writer's path grows with every move, old nodes stay part of a stream for minutes and must exchange
signs of life for it, and they lose nothing only because the push and the directory are still there to mend them. So chains are 250 lines on top of today's
design, for 0.6 ms on a workload that meets its 5 ms. Should moves of inboxes with many writers become the bottleneck, start here: an attachment that outlives
the move is what both winners of `storm` have in common.

**Wrong guesses.** The design forbids forwarding for fear of loss and disorder. Numbered writes and a new epoch on each change of path took care of both, and no
stream was lost to a dead node in a chain. And the relay, which has the longest path, was not the slowest where moves are many.

**Not measured.** The full-length workloads on a quiet machine, the peak, and a real network, where a hop costs more than here. On a starved machine (load
average 150 to 180, waits of seconds, no run of push beside them) the whole of `pipelines.toml` gave no violation with the home or the relay, and 4 with chains: a stream was lost
with no fault, which was not traced. A second run of chains, less starved, had none, which does not explain the first.
