# A cheaper checker, held to the five seconds

Date: 2027-01-05. Commits: `8317e47`; entry in `a90f731`. Numbers: `cargo bench -p driftline-history --bench collapse`.

## Cost

**Problem.** In a sweep of four million seeds the check of 34 outlasted the watchdog's 10 s, and the verdict on a made-up collapse took over a minute.
Both searched at length for an excuse that could not exist: every process near a passed descriptor against every copy of every nearby stream, and every
refused caller against a thousand sharers.

| option | |
| --- | --- |
| Remember each answer | Not built. The windows differ from call to call, so few questions repeat. |
| Pass over the copies during whose tenure nothing was struck | Built first. The slowest of the 34 still took 10.6 s, since its faults were many, though all short. |
| **Also ask first whether any fault was long enough, and leave the dearest question for last** | Chosen. These are upper bounds, so no verdict changes. |

| | before | after |
| --- | --: | --: |
| The slowest of the 34 seeds, on the core of `8317e47` | over 10 s | 1.9 s |
| `cargo bench -p driftline-history --bench collapse`: 32 million events, 3.3 million violations, on three cores | 83.2 s | 53.2 s |

Each is one run on a busy machine, without link-time optimisation; the collapse ran under `perf`. It finds the same violations as before.

**A wrong guess.** A cheaper checker was expected to speed sweeps up. It is 6.5% of one. The cores take 29%, the simulator's rules 23% and its network and meshes 16%, and no
function more than 4%. With mimalloc, 1,500 seeds took 10.1 and 9.8 s against 10.6 and 9.2 s, so it was not kept.

## Strictness

A wait may now last 5 s from a fault that lasts, and not 7.5. A name may lead to its crashed keeper for 5 s, and not 15. That found an opening which failed because
its keeper was lost while its query was on its way, and one which went round its dead keepers once too often.

**A move that overload refuses must say so.** Overload used to explain any refusal, also a failed save or an unknown node.

| option | |
| --- | --- |
| Let it explain only a lack of room | Tried. 10 of 2,000 strained seeds failed, all with a target that seemed silent, and two scenarios that hold a move's frames back. After a second of silence, a node cannot tell a slow target from a dead one. |
| Give the refusal only once the target answers or is lost | Not built. The refusal of a move to a dead node would take 4.4 s. |
| **Let it explain the refusals whose words name it,** and make those words true | Chosen. "The target has failed" was wrong for a slow one. A test ties the checker's list to the messages. |

So a slow target can still refuse a move, and a program cannot tell that from a failed target by the refusal's kind.

**The pace under overload** is held to the run's own best second, since nothing else says what the cores can carry. A run that is uniformly slow would pass that, so the campaigns
also hold it to the load that all the cores are known to carry. The check of recovery had passed when it had no sample, which one busy half second could bring about.

## Do the tests of the fixes between users fail without them?

Thirty-one fixes of `run`'s descriptors and files, of floods, doors, cgroups, reserves, logs and stolen keys were switched off in one build, each by a switch of its own. Two went
unnoticed. Nothing saw the two pools of doors made one, and nothing saw the log let a line break through, since a second defence covers the case that was tested. Both have tests now, as has
a control client's one read for each turn. A tunnel's reads for each turn and the count of the arbiter's events have none of their own.

`scripts/test-cgroup2` showed the limits of memory and tasks to hold under cgroup version 2, on Linux 6.1. Its nodes share the root cgroup, so a node's move into a cgroup that is delegated to it is still untested.
