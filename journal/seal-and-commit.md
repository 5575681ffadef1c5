# The move: seal and commit, against a seal that is the commit

**Problem.** Between the seal and the commit lies a round trip in which the process's streams stall. It buys this: at no instant do two nodes' crashes each lose the
process. Is that worth it? The rival is 6873ae8, on 505b827; the commit is in the history, merged without its changes.

**The rival.** The source gives the process up and pushes the new addresses as it seals, and the target runs it when the seal arrives. The target is told beforehand
which inboxes to expect, because a writer can be there first. Each side waits 30 s for the other across a cut. No move is ever in doubt, none asks the
arbiter, and the core is 300 lines shorter.

## Speed

On real nodes, with the workloads cut short, as in [finding-the-peer.md](finding-the-peer.md). No violation, and every move completed. Milliseconds, for each run.

| | seal and commit | seal alone |
| --- | --- | --- |
| `pipelines`, p99 of writes that meet a move | 1.63, 1.64, 1.71 | **1.42, 1.47, 1.39** |
| `pipelines`, frozen, p50 | 0.83, 0.81, 0.86 | 0.66, 0.64, 0.63 |
| `pipelines`, frozen, p99 | 2.08, 2.12, 2.19 | 1.72, 1.83, 1.81 |
| `storm`, p99 of writes that meet a move | 2.39, 2.83, 2.32 | 2.10, 7.20, 4.79 |
| `rebalance`, the same | 40, 33, 28 | 128, 132, 52 |
| `pipelines`, cores | 5.1, 5.1, 5.3 | 5.0, 5.0, 5.2 |

The gain on `pipelines` is 0.2 ms, or 13%, and the ranges do not overlap. The two slow runs of `storm` fell in rounds with a noisier host, and slowed all writes; no
more is known of them. Why `rebalance` is worse was not found, and seal and commit gave up to 109 ms there on other seeds.

## What it costs

In the simulator (`lab/sim/examples/tradeoffs.rs`), with a fault between each two hops of a move. `x` is a lost process, and the seal is sent just before the fifth place.

| from the freeze on | seal and commit | seal alone |
| --- | --- | --- |
| the source loses power | `xxxx.....` | `xxxx.....` |
| the target loses power | `.....xxxx` | `...xxxxxx` |
| the two are cut for good | `.........` | `....x....` |
| hops from the seal until it runs | 3 | 1 |
| hops of a write that just meets the seal | 5 | 3 |
| failures in 2,000 random seeds | 0 | 72 |

So the target's death is fatal for two hops longer, in one of which either node's is. Worse, a process can be lost with no crash at all. Of the 72 seeds, 71 are
moves that lost their process. The simulator delivers what a node sent before it lost power, which flatters the seal alone: a real source must stay up until its
whole cargo is out, and that can be megabytes.

On real nodes, `workloads/faults/kills-in-moves.toml` with `--delay 5ms` and seed 5 ran on both at once. With the seal alone, at least 10 of 194 kills lost a process that was given up
before its target held it: that many are among the 20 violations that the report spells out. With seal and commit, none of its 20 is. That is all that the runs show. The machine
was starved (one core each, frozen for 0.2 to 0.3 s at the median), and **both broke promises**: 524 violations, and 508 with seal and commit, among them refusals and errors that no fault explains, and a read that hung.

## Decision

**Seal and commit stays.** A fifth of a millisecond does not pay for a move that can lose a process while both nodes live. The saving is a round trip, so it grows with
the network's. Across a slow one the question would be worth asking again.

**Wrong guess.** The window was thought of as the seal's time in flight. It opens a hop earlier, when the target says that it is ready: the source then gives the process to
a node that is already dead.
