# The listener: desks, against one home node

**Problem.** [listener.md](listener.md) chose 32 desks by reasoning. One node that knows every idle worker and every waiting connection is simpler, and
never guesses. It was built as 874c6f9, on 505b827; the commit is in the history, merged without its changes.

**The rival.** Each accept parks a claim at the home, and each connection sends it one seek. The home pairs them in order and passes the claim to the connector,
which is a hop fewer than with desks. A worker that moves must first recall its claim. The home's state is soft and the roster chooses it, so a dead home is
replaced when its lease runs out.

## Speed

`rebalance.toml` cut to 15 s, on real nodes, as in [finding-the-peer.md](finding-the-peer.md): seeds 9101 to 9103, the second on a noisy host. No violation,
and every connection was served.

| | desks | home |
| --- | --- | --- |
| first reply, p50, ms | 1.30, 1.39, 1.22 | 1.31, 1.38, 1.08 |
| first reply, p99 | 3.20, 4.45, 3.15 | **46.13**, 4.67, 2.76 |
| first reply, p99.9 | 19, 52, 13 | 87, 44, 25 |
| p99 of all writes | 1.69, 2.07, 1.53 | 34.33, 2.43, 1.42 |
| the busiest node's share of lookups and updates | 4%, 4%, 3% | 100% |
| CPU of the busiest node over the mean | 22, 22, 22 | 28, 22, 23 |
| cores | 8.1, 8.9, 7.8 | 8.7, 9.4, 7.7 |

The home's bad run is unexplained, and slowed the writes too. The busiest node is as busy under both designs, so it is not the home; which it is was not looked into.

## Hops and losses

In the simulator (`lab/sim/examples/tradeoffs.rs`): 48 nodes and 12 workers. Each node in turn loses power, and ten connections a second follow for 20 s.

| | desks | home |
| --- | --- | --- |
| hops until a connect returns | 3 | 2 |
| of 200 connects after the worst node's death: failed | 0 | 63 |
| not done within 100 ms | 0 | 128 |
| failures in 2,000 random seeds (all with faults, not traced) | 0 | 9 |

## Decision

**Desks stay, for robustness and not for speed.** The death of one node that has no worker on it stops the front door for 13 s, most of which is the roster's lease of 10.
A home that failed over sooner would need a second one to be known and signed in at, and that is desks.

**Wrong guess.** The home was expected to be a hotspot that shows in the waits. At 1,000 connections a second, two runs of three show none, and the third's cause is
unknown. The rate at which it saturates was not measured.

The whole of `rebalance.toml` was run with the home on a starved machine (load average 180; it got 4.6 cores of the 8 that it needs). It collapsed, with 230,722 violations
and 7,118 of 59,702 connections served. A second try, with 3.9 cores, did the same. Desks were not run beside
it, so this says nothing of the design, and the home has no clean run at full length.
