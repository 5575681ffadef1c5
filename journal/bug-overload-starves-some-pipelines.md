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

**Still open.** `rebalance-quarter` gave up living nodes in its one run with that fix, and had 25 stalls. At `21df2413`, with [the storm of probes](bug-a-storm-of-probes-feeds-itself.md) cured,
`tessel-tenth-half` passed, and `rebalance-quarter` was cut off after 500 s with no verdict.
In two shorter runs of its load, on cores that builds shared, nodes logged [28 and 2 losses of living peers](bug-a-starved-node-reports-a-loss-late.md). Those were not traced.

**Tests.** The unit tests of the three files show each rule. The stalls that are left need hundreds of real daemons that are short of CPU, and come by chance, so only the campaigns show them.

**Cost.** A strained node takes on a write a little later, and new connections much later: minutes, in these runs.
