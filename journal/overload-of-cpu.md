# A node that is short of CPU must not look dead

**Problem.** `rebalance.toml` collapsed twice when its 400 nodes got 7 cores and needed 10: streams were lost with no fault. A smaller workload on two
cores did the same (60 nodes, a front door at 600 connections a second, pipelines, and every worker moved at once). The kernel gives each node an equal
share, so the nodes with doors fell behind. Their signs of life were on time, but attaches waited in their links for up to 4.8 s and ran out of time.

**What was tried**, each on top of the last. One run each unless two figures are given, on a machine that was busy with other work, so read the trend only.

| change | failed writes | failed connections |
| --- | --- | --- |
| none | 4,786 and 2,437 | 1,862 and 1,365 |
| A node that keeps a link waiting for 20 ms takes on no new work | 1,393 and 1,069 | 574 and 524 |
| Its slices of work grow with its lag | 262 and 859 | 221 and 357 |
| Signs of life say "I am behind", and countdowns wait for such a node | 0 and 0 | 0 and 0 |

**Wrong guess.** That admission control would be enough. It bounds new work, but a move of all workers makes every *admitted* connection attach again at
once, and that alone was four seconds of the door's share of CPU. A trace showed the second cause: with 1 ms slices, a starved node made three turns a second
and spent them on its ticks.

**Decision.** All three. While either of two nodes is behind, and their signs still prove both directions, an unanswered attach, claim or pulse does not count
down, and retries slow to one a second. A node that dies stops signing, so it is still reported in time.

**Cost.** A seat whose reference was *moving* counts on its old node's signs. If the move's target dies while the holder or that old node is behind, the loss is
reported only once they have caught up. Under such overload moves are still refused or left unconfirmed, and reads can wait over 5 s; `bench` counts those as violations,
because it cannot know that the machine was overloaded.

## Chasing late signs fed the shortage

**Problem.** With the peak's 400,000 streams idle on 2,000 nodes, the drain made 480,000 processes exit at once, and the checker found 6,774 violations:
losses with no fault, and calls that took over 5 s. The first guess, a full UDP receive buffer, was wrong: the buffer is 4 MiB.

Counting frames on a fifth of that cluster, squeezed onto three busy cores, showed a loop. Once signs ran 150 ms late, each node asked every peer for another
over its link, and such frames went from 200 a second to 46,000. Suspicions followed, with their probes, extra censuses and 6,000 lookups a second.

**What was tried.** At most four such requests a tick. The 400 nodes need 1.6 to 2 cores while idle; they were pinned before their 96,000 processes exited. Violations in two runs
each, at `f6cd27f`, on a machine that ran only three such clusters:

| cores | no bound | four a tick |
| --- | --- | --- |
| 4 | 0 and 0 | 0 and 0 |
| 3 | 200 and 147 | 6 and 0 |
| 2 | 3,324 and 51,272 | 20,321 and 1,269 |

**Decision.** Keep the bound. It widens the margin and is **no cure**: nodes that get under about twice their idle CPU during a burst can still lose streams, with
an explicit error. Its cost is that a node with many peers can no longer live on its links alone when all its datagrams are dropped.
