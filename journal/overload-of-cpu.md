# A node that is short of CPU must not look dead

Date: 2027-01-04. Commits: `46d1b4a`; entry in `d16a794`. Numbers: `driftline bench` on `rebalance.toml` and on a smaller workload; the flags were not recorded.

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

**Cost.** A seat whose reference was *moving* counted on its old node's signs, which made errors late; [late-errors.md](late-errors.md) has the cure. Under such overload moves are still refused or left unconfirmed, and reads can wait over 5 s; `bench` counts those as violations,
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

## Asking a slow node for more

**Problem.** The bound above left the main loop untouched. With each loss logged, the same 400 nodes on four cores showed single nodes taking 2 to 4 s
for one turn. Once a node was 1.5 s late, all its 250 peers probed it ten times a second, and looked its inboxes up, which opened links to the
directory's shards. The slow node itself ticked every 50 ms and took a census for each new suspicion. Every one of those made it slower.

**What was tried.** Each on top of the last, on a busy machine, one run each: 80,000 idle streams whose processes then all exit at once. The figure is the
number of references and seats that ran out of time.

| change | cores needed when idle | lost on 4 cores | lost on 3 |
| --- | --: | --: | --: |
| none | 3.4 | 1,508 violations | |
| A node whose ticks come late twice running says that it is *strained*. Nobody probes or chases it, and it keeps to the beat. Cheaper signs ([peak.md](peak.md)) | 2.0 | 6, all while opening | |
| A reference that waits for a congested node passes its countdown on in a sign | | | 3,513 |
| Long slices of work end when a tick is due | | | 283 |
| A sign goes on the beat nearest to its time, also when beats are late | | 0 | 3 |

The six were a hole of their own. A writer had moved, and its attach waited behind a handshake on its new node. The inbox had never heard of that node, so
nothing told it that anyone was behind. A datagram needs no link, and says exactly which reference lives and since when.

**What is left, and cannot go.** On two cores, which is what the signs alone take, nearly every stream was lost. A node that cannot say once a second that it lives is a
paused node, and the promise of an error within 5 s demands that it be treated as one. The margin is now about one and a half times a need that is 40% lower.

## The directory's shards, dialled to death

**Problem.** The peak's 2,000 nodes, on half a machine, never finished opening: after ten minutes the count of running processes still rose and fell.
The logs had 200,000 handshakes that ran out of time, a hundred times as many towards a few nodes as towards the rest. Any attach that took 200 ms made its holder publish
and its reference look up, each on three of 44 shards. So every node dialled every shard, each shard fell seconds behind, and so did every stream with an end there.

**Options.** Sending the directory's messages as datagrams would end its handshakes, but add a beat to every real search. Giving handshakes longer leaves the
88,000 of them. Neither was built. Most of this traffic could not have helped anyone, so it is no longer sent:

- A holder publishes only for a reference that has never reached it. One that has, or that says in a sign that its attach is on the way, knows the address.
- Both sides wait 700 ms first, unless a node is suspected.
- Nobody looks up an inbox whose node says that it is slow.

**Result.** 1,000 nodes on eight cores, which is the same shortage, opened in 49 s with no handshake out of time. The cost is half a second more for the
rare search that is real: both ends have moved, and their old nodes have gone silent.

**What still fails there.** 10 to 30 of 126,000 ends were lost in each of four runs. Trimming the heap, which all nodes did in the same second, was suspected
and now waits for calm; that did not cure it. Timing each phase of the loop did explain it. Phases that do nothing were charged 20 ms of CPU, as happens when the host takes a
virtual core away, and a scheduler that owes 125 other tasks as much then keeps the node waiting for 2 s. That is a pause, and is treated as one.

## Patience in a move, and too much of it

The audit starved nodes to 2 ms in every 400, and the streams of moving processes were lost with no fault. Three causes were found, and each has a scenario.

- A source whose ticks are always late always seems to have just woken, so it never asked the arbiter. A strained one now does.
- A seal of megabytes crawled while its streams counted down. One of over 128 KiB now waits until neither node is congested.
- Nobody spoke for a sealed reference. Its source now does, for as long as it hears the target.

That patience then made a bug of its own, which a starved run of the tests showed: **an error after 8.3 s.** The target had died and the arbiter had lost its quorum, so the source
stayed sealed. It was alive and said that it was slow, so the writers waited on for it. The source now turns them away 4.4 s after it last heard the target, and an inbox
extends no countdown for a reference that has never reached it.

**What is left.** A large seal that begins in the moment before its node knows that it is starved can still lose its streams: once in four rounds of the audit.
