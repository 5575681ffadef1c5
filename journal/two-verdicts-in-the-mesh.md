# The mesh reports lateness, and gives up only on silence

Date: 2027-01-09. All figures are from the simulator, without cores unless a line says otherwise. "Before" is the mesh of `c7121f03`.
Runs are seeded, and a small change of the mesh gives a seed another run. So a difference of a third between two variants means little.

## The problem

One event, `Lost`, had to come within 5 s, and it ended streams. It was due when no round trip had been quick enough, so a queue looked like a death. Each overload bug had added an excuse,
and fourteen rations still let a node send over 1,000 probes a second. On 32 machines the loss of two became a collapse of 143 s.

The first step was to show that on one machine (`run_zone_loss`). Each zone's packets leave through a queue of 20 s, and the load fills that link to 75%. A zone loses power,
and each stream that ends is started again with 64 KiB. The old mesh never recovers: a minute later every queue is still full.

## The result

`cargo xtask mesh-overload` runs the first four rows.

| false losses | before | now |
| --- | --: | --: |
| 200 writers, and 13 readers behind 700 ms and 10% loss, for 60 s | 6,620 | 0 |
| The same at 1,200 ms and 20% | 2,200 | 0 |
| 24 runs on narrow networks | 110 | 184 |
| 480 loaded nodes lose one zone of eight | 255,968 | 0 |
| 120 lose one of four | 9,603 | 0 |
| 60 lose one of four, which is a test | 3,039 | 0 |

A writer of the first two rows sends 17 to 19 probes, knocks and dials a second, against 75 before. Among the 480 the deepest queue is 3.4 s, it has drained a minute later, and the last stream to the dead zone ends after 4.5 s.
Among the 120 the restarts alone fill a queue of 8.8 s, and that delay puts the last loss off to 11.5 s. Of the narrow runs, 4 have losses, against 8 before, and all but 4 of the 184 are among 32 nodes.

Of 20,000 random runs of the contract, 16 have a `Lost` that is late, against 2 failures before. Five were read. Each has two faults that overlap or follow each other, and had `Unreachable` in time.
Of 10,000 seeds with cores one fails, 7868, with a late error among ten overlapping cuts. It has not been traced. It passes since the last fix before the landing, after which the sweep was not run again.

At 10,000 nodes in ten zones, `cargo xtask mesh-scale` fails: in the second in which the roster drops the dead tenth, one node sends 303 probes beyond its allowance, where the check admits 200 (37 at most in the ten seconds before). The run ends there, before it counts false losses, so that target is shown only at 300 nodes.

## Each change

The columns are the narrow networks of 9 and 16 nodes, those of 32, and the deepest queue when 120 nodes lose a zone. Each row adds to those above it. No row lost a living node with that zone.

| change | 9 and 16 | 32 | queue, s |
| --- | --: | --: | --: |
| Witnesses pass on who was heard. One budget of 5 a second, with a burst of 50. No excuses | 2,674 | 1,836 | 13.2, and growing |
| While answers are late: one probe a second, slower knocks and gossip, fewer lifelines. No rounds with many peers in trouble | 57 | 232 | 1.9 |
| 100 heartbeats a second whenever the links overrun a queue, and several small changes | 593 | 1,074 | 3.4 |
| Those only if the last answer was quick; trials limited by number | 418 | 792 | 11.6 |
| A witness sends its table unasked. No last probe for a peer whose frames are stuck behind a queue | 3 | 672 | 8.5 |
| The fixes that the tests of cuts needed | 3 | 618 | 7.7 |
| Gossip is still accepted after 1.2 s without any from the other side | 3 | 490 | |
| A heartbeat counts though its new witness has not answered yet | 0 | 458 | |
| The targets of gossip take turns at the head of the burst | 4 | 330 | 7.6 |
| Behind a long queue, a node is not deaf to one witness for hearing another | 4 | 274 | 7.8 |
| Gossip at its full rate again | 4 | 168 | 9.0 |

The unasked table is the largest gain after the ages themselves. An answer needs two packets in a row to pass, and a queue that has just filled drops most. It also took 150 idle nodes
at 50% loss from false losses in 4 of 12 runs to about 1. Without the tripled heartbeats of a node that no witness answers, all 12 runs had some.

These gained nothing, and were taken out: more patience with witnesses behind a queue (168 against 180), and counting a late table as heard whatever its witness knew of the reader (274 against 266).

## What the first design got wrong

- **Hearing alone makes two cuts in a row late.** A node that is heard between them starts its time anew, and 29 of 1,500 random runs of the contract failed. Four rules brought that to none of 3,000:
  sixteen rounds in vain are a cut, if nothing is late and the hearing is not steady; a loss stands until there is a new proof; nothing is heard during a node's own pause; and only UDP can be late, since TCP keeps a packet across a cut.
  The budget itself keeps the first rule away from overload, since it allows sixteen rounds only while few peers are in trouble.
- **Deafness to every node is too weak.** Behind a one-way partition a node hears its own side, and the witnesses of the other side hear it for ever. Deafness to each witness alone was too strong: with 500 ms of slack, five tests of lossy paths failed.
  A node is now deaf to a witness for as long as the others have gone on answering.
- **Five probes a second cannot serve a node without witnesses,** which may have a thousand living peers to ask. So a quick answer refunds its probe, and each peer gets one last probe from a second bucket.
  That last probe made a storm among 100 heartbeat threads on one core, and is now withheld while answers are late.
- **A filter needs more than the budget.** One relay among a thousand takes a thousand knocks. They come from a third bucket, which opens only once probes come back and knocks do not.
- **"Prompt probes and no knock" misses a filter on a jittery path.** So the small knock by TCP came back.
- **An empty budget kept a report alive.** After a partition the knock that would end `Unreachable` waited 9 s for spare tokens, and a seed with a long `give-up` had a move refused for it. A peer that answers no longer waits for spare ones.
- **Even unlate packets were credited with their delay** at first, which made a death on a path of 220 ms 0.4 s later than before. Only a round trip of 600 ms now counts as late.

## The slow recovery

Five seconds after the readers of the first row recover, 1,300 of 2,600 pairs still wait, against 311 before, and the last waits for 16 s. The mesh is not what they wait for: in those seconds it orders two dials and four resets.
The writers' transports send only 2.5 packets a second each, as they did during the trouble. By the code, heavy loss has cut their shares to a fraction of a packet, which is kept by pausing for up to a second, and a share grows by a few percent for each acknowledgement.
The old mesh hid that, since it had given up those pairs 6,620 times, and a pair that is lost waits for nothing. In the second row, where it had lost fewer, 1,933 waited, against 1,942 now. The cure belongs in `transport/src/share.rs`, and is not built.

## What stayed, and what is open

- The crate has 5,333 lines, from 6,383. The aim was 4,200. Knocks, hubs, relay searches and lifelines are all needed by tests of filters.
- The lender and the main loop's priority stayed. They excuse nothing, and without them a starved main loop that holds the allocator's lock silences its node, which is now a loss with no appeal.
- A node whose heartbeat thread gets no core for `give-up` is lost, even if all its peers stood still with it. The old mesh spared it by reading the scheduler's counts.
- 32 nodes with 40 packets a second each, which all dial each other at once, lose more peers than before. The idle mesh takes over half of that network, and news crosses its queue of 3.6 s three times.
  The old mesh gave a silent peer 44 s there.
- Witnesses do not speak for a node that has left the roster. If overload ends many leases at once, those nodes depend on probes and on their links' packets.
- Only a peer with an open channel gets a killed daemon's will. Others wait for `give-up`, or for the next run to join.

## `give-up`

A node that joins compares its value with those in the roster, and refuses to start if most differ. Taking the cluster's value would have allowed no change at all while one node runs. Taking the longest in the roster would have
changed it in the middle of a fault, when that node's lease ended.

## An independent test

Eight real daemons, a debug build, on a busy machine. One node carried a pipeline's stage, a job's, a recipe, a door's worker and two library streams, and was struck for 12 s or more. Each case ran once.

| fault | by default | under `give-up` 30 s |
| --- | --- | --- |
| `kill -9` | errors after 3.8 to 4.7 s | errors after 3.9 to 4.7 s |
| A pause, a partition, a one-way cut | errors after 3.8 to 4.4 s; `attach` said so after 4.4 to 7.3 s | reported within 4.8 s, and every result right |
| A wrong MTU | errors after 4.3 to 4.6 s; `attach` after 5.4 s | every result right, but see below |
| A cut from three nodes, no UDP, 5% loss | no error or report | the same |
| 400 kbit/s behind a queue of 2 s | reported, and nothing lost | the same |

**A wrong MTU held stages in silence.** Only the node behind the filter misses its hubs, so only it knocks at its peers. By default its loss then tells them. Under 30 s it held its stages for 20 s, and `run` said nothing.
The first cure counted that node's complaints, but its budget spaces them too widely, and the report flapped among 16 nodes. Now one complaint begins the peer's own trial.
Idle peers then report after 6.1 s, among 8 to 60 simulated nodes. That is still late, and `idle_peers_report_a_wrong_mtu_in_time` is expected to fail.

**The bench timed one error wrongly.** It gave 5.7 s for a client that was reset 4.2 s after a partition, since no worker had been seen to accept it, and so its 1.5 s in the backlog counted too. That history now gives 4.5 s at most.

`workloads/partitions.toml` on 8 shared cores was overloaded throughout, with waits of two minutes. Under 30 s it failed none of 1,135,778 writes, and 1,537 reports were late. By default 2 errors were late.

The test of rival standbys still catches its bug with the longer outage: with the cure taken out, 13 of 20 seeds fail, and 11 with the old outage.
