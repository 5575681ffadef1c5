# What may excuse an error

**Problem.** The checker had learnt the defects of the core. Each time a sweep failed, an excuse was easier to add than a cure, and a fault on any node that *might*
have held a copy excused the loss of a shared stream. So a clean sweep said little about [the guarantees](../docs/guarantees.md).

| option | why not |
| --- | --- |
| Infer holders and standbys from the calls | They cannot be seen from outside. The inference has to allow every node, which is the old leniency. |
| Let the core say why it gave a stream up | The checker would believe the one that it checks. |
| **The core records only where its copies and names are** (`Effect::Placement`) | Chosen. A wrong placement can still mislead it, but an excuse also needs a fault that the harness recorded there. |

An excuse is now one of the limits A to G, or a fault on a node that the stream then depended on, for a bounded time. Every other miss is a violation. Those that are
understood are in `known.rs`, each with a scenario that is asserted to fail, so that sweeps can go on past them and count them.

## What it found

| core | seeds | result |
| --- | --- | --- |
| with countdowns, which the old checker passed | 0 to 9,999 | 748 violations: 544 streams lost across a cut with a way round, 202 late moves, 2 others |
| asking, as first written | 0 to 9,999 | 38 seeds failed. In 17, a move restarted a deadline, and the core was cured. Others were the checker's mistakes |
| asking, after those cures | 25,000 from 30,000,000 | 16 failed |
| the same | 12,000 from 1,000,000,000 | 7 failed, two of them by the checker's mistake, and 3 matched known failures |
| with the list of known failures | 0 to 9,999 | none failed, and 5 violations matched the list |
| the same | 8,000 from 40,000,000 | 3 failed (40000294, 40004796, 40006024), and 6 violations matched the list |

On real nodes, `handoff-crashes.toml` cut to 32 nodes showed 115 violations with failover removed from the core, and none with it. That is one run of each.

No sweep misdelivered a byte or lost one silently. Fresh seeds still fail now and then, mostly with a late error after overlapping faults, and not all of those are traced.

## Wrong guesses

Two excuses were added during this work, and taken back once they were held against the limits. Both are known failures now.

- **A fault of a node just before a process came there.** The stream did not depend on that node at the time.
- **To a sharer that is cut off, its holder has failed.** Limit D speaks of a holder that fails, and this one is healthy.

## Cost

`cargo bench -p driftline-history --bench collapse` makes up a collapsed run of the peak's size: 2,000 nodes, 400,000 pipes, 32.2 million events, about 3,400 faults and
3.34 million violations. Its verdict took 175.7 s at first, and 70.1 s once faults that strike many nodes were no longer looked up pair by pair. That is on four cores of a
loaded machine, without link-time optimisation. The aim is a minute on a whole machine, where this benchmark has not been run.

## Still loose

- A name may lead to its crashed keeper until the lease ends, which is 15 s and not 5.
- When a holder and its standby are parted and neither is alone, the record cannot say whose fault it is. Limit D then applies.
- Limit G does not show in a history.
