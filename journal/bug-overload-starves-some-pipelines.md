# Overload starves some pipelines while others flow

Status: partly fixed

**How it shows.** In `scripts/campaigns overload/`, some pipelines make no progress for over 15 s, which is called a stall here. Nothing is refused, so a wait has no bound. No byte is lost.

**Causes.** Nearly all the stalls that were traced passed through a node with a door. It took on new connections by the clock, however far behind it was, so thousands were under way and a pipeline's write waited behind them all.
And a starved loop lost its core in the middle of nearly every slice, which ended the slice, so that each turn did only a few steps of each kind.

**Fix.** These come from [the tree that was set aside](the-tree-that-was-set-aside.md).

- `daemon/admission.rs`: new work is let in each time that the old has been served, and not by the clock. A strained node holds its programs' writes back (`host/deferred.rs`), so that its links stay short.
- Doors' connections have queues apart from programs'. A door connects eight at a time, and keeps the kernel's backlog from overflowing.
- `daemon/slice.rs`: a slice counts work, and not the wait for a core.

Every run is below. Each had two cores of a machine on which other tests and builds ran, so they are noisy. All but the first two have [the raised priorities](bug-a-full-machine-gave-living-nodes-up.md).

| code | `rebalance-quarter` | `tessel-tenth-half` |
| --- | --- | --- |
| `bf66d97` | stopped after 9 minutes | |
| the first two parts | living nodes given up | stopped |
| none of the three | 454 stalls, 3,257 moves refused | |
| the first two parts | 501 stalls and a late move, 3,497 refused | 15 stalls |
| all three | [living nodes given up](bug-a-storm-of-probes-feeds-itself.md), and 75 hangs | |
| all three, and the mesh's later fixes | 3 stalls, 452 refused | 143 stalls, the longest seen 38 s |

The stalls of `tessel-tenth-half` were then traced to [a sharer that moved to a door's node](bug-a-sharer-beside-a-door-swamped-its-node.md). It had 78 in the run before that fix, and none in the one run after.

Living nodes that were given up in later runs of this load have [an entry of their own](bug-a-starved-heartbeat-thread-lost-living-peers.md).

## The busiest nodes

Each node logged the age of its queues once a second, with 200 nodes on one or two cores. The median node's input had waited under a second, and that of the busiest for 11 s, since the kernel gives all the same share.
Deferred writes there waited for up to 18 s, as only 32 were let in for each round of the links, in which every writer on another node had a turn.

So a main loop's priority now rises with its lag (`liveness/priority.rs`), and a round lets in a quarter of the deferred writes. The two were not measured apart.
The load is `workloads/faults/full-machine.toml`. Each pair ran side by side, once.

| | stalls | moves refused | writes made | longest wait, s |
| --- | --: | --: | --: | --: |
| one core: before, after | 32, **1** | 416, 82 | 46,962, 61,505 | 114, 73 |
| two cores and four times the writes: before, after | 10, **1** | 66, 16 | 206,737, 229,384 | 105, 86 |

On one core that builds shared, later runs had 13 to 18 stalls, and one on a quiet core had none. The same load on 1,000 nodes and six cores had 112. No write failed in any.

More load does not lower the rate. With 50 nodes on one core, one run each:

| records a second, offered | 1,957 | 2,722 | 3,633 | 5,276 | 6,958 | 10,357 |
| --- | --: | --: | --: | --: | --: | --: |
| delivered | 1,775 | 2,074 | 2,794 | 3,455 | 3,462 | 3,598 |

The groups do not share that evenly: the shared pipes fell from 350 a second to 107, and the door from 324 to 215.

**Still open.** Both stalls that were then traced were moves, frozen for 17 to 18 s before the seal. One source was looked at: its budget stayed at 26 packets on an empty network, while 60 peers waited for it.
Three guesses at why were tried, and none was kept.

| guess | finding | stalls |
| --- | --- | --- |
| A sender that reads its acknowledgements late seems not to have filled its window. | That held for one sample in twenty. | 16, beside 18 |
| An echo that a starved peer has held for over 250 ms cannot raise the budget. | That held for three in four. The limit was made 2 s. | 3, beside 0; with the first, 6, beside 18 |
| A packet is stamped before the previous one is sent, so a lost core passes for a queue. | Sending first, with a limit of 1 s, doubled the samples that allowed quick growth. | 14 and 42, beside 13 |

The last is the commit "Take no wait for a core for a queue in the network", which the next takes back.

The campaigns then ran once each. Those marked * had that commit in them. No run without a fault gave up a node, and no write failed in those of them that ended.

| campaign | cores | outcome |
| --- | --: | --- |
| `rebalance-half`*, `tessel-tenth-half`* | 4, 2 | No violation. |
| `storm-quarter`, `starved-nodes` | 3, 2 | No violation. |
| `rebalance-quarter`*, `tessel-tenth-quarter`* | 2, 1 | Stopped after 450 s, with no report. |
| `long-links`, `narrow-links` | those of the storm, beside it | No election. The second had two stalls, of 16 and 18 s. |
| `brief-faults` | 1, for its 2 | No violation. |
| `zone-loss`, `handoff-crashes` | 1 and 2, for their 2 and 4 | 19 and 3 late errors, which were not traced. The latest errors came after 5.9 s and 42 s. |

**Tests.** The unit tests of those files show each rule. The stalls that are left need hundreds of real daemons that are short of CPU, and come by chance, so only the campaigns show them.

**Cost.** A strained node takes on a write a little later, and new connections much later: minutes, in these runs.

## The campaigns on links of datagrams

Date: 2027-01-08. No link-time optimisation; other work filled the rest of the machine. *Before* is `1a684fbe`. *After* has [the fix for narrow networks](bug-a-few-nodes-flooded-a-narrow-network.md), without its last corrections unless marked final.

| run | cores | code | failed writes | result |
| --- | --: | --- | --: | --- |
| `storm-half`, `storm-quarter`, `storm-x4` | 6, 3, 12 | before | 0 | Passed. |
| `storm-surge` | 12 | before | 0 | Missed: the overload never ended. |
| `handoff-crashes` | 4 | before | 14,050, beside its kills | Passed. |
| `starved-nodes` | 2 | before, after | 0 | Passed. |
| `full-machine` | 1 | before, after, final | 0 | 321, 275 and 109 violations of promise 14. |
| `full-machine`, on a core that compilers shared | 1 | after | 1,141 | Five nodes in turn were given up. The one whose log was read gave its own peers up in the same instant, as after a pause. What held it is not known. |
| `tessel-tenth-half` | 2 | before | 0 | 2,275 violations of promise 14. |
| `tessel-tenth-x4` | 4 | after | 0 | 74 violations of promise 20. The two that were read are outside clients whose TCP connect to a door failed after 135 s. That is about the kernel's limit, so the door's backlog was probably full. The one that was followed was then served by another door. |
| `tessel-tenth-surge` | 4 | after | 0 | Missed: the overload never ended. |

`tessel-tenth-quarter` and `rebalance-quarter` were stopped after ten minutes with no report, as were first runs of `tessel-tenth-x4` and `-surge`, sooner. So were `storm-x4`, `storm-quarter` and a further `tessel-tenth-x4` with the fix, after seven minutes, and `rebalance-x4`, after fewer. `rebalance-half` and `-surge` were not run.
300 nodes behind 40,000 packets a second, on ten cores, ran once before and five times after. No write failed, and 1 to 2% of packets were dropped. They had 777, 0, 1, 735, 11 and 3,711 violations of promise 14.

## The campaigns at `23e238cc`

One run of each that needs three cores or fewer, but for `errors/`. Builds and other tests shared those cores, so even the calm ones were overloaded for 28 to 94% of the time.
No run broke a promise about bytes, and no write failed in one without a fault.

| campaign | result |
| --- | --- |
| `brief-faults`, `arbiter-down`, `zone-loss`, the four of `slow/`, `starved-nodes`, `tessel-tenth-half` | Passed. |
| `cuts/with-a-way-round` | Missed: a write waited 2.28 s, where 2 are allowed. |
| `cuts/with-no-way-round` | 260 late errors and 4 hangs. The ten errors that were read never came during a cut of 9 s. Not traced. |
| `full-machine`, `storm-quarter`, `rebalance-quarter` | 34, 2,446 and 1,471 violations of promise 14. |
| `tessel-tenth-quarter` | Stopped with no report. |

Hundreds of the starved daemons waited for the kernel's one lock on mounts, since each read its table of mounts at every sample of the load. That held up every start of a node or a stage on the machine, for up to a minute.
The table is now read once.
