# A name outlasts its keeper's silence for a whole lease

**Problem.** A living endpoint could lose its name to a second one well within the 10 s of its node's lease, in two ways.

1. All members of the arbiter came back on empty disks, and a node that had just started reached them first. Nothing told the new generation that it had a predecessor, so it held
   no name back. A writer made a second FIFO 3.5 s after the fault, beside the first one's waiting reader.
2. A node that had lost a name's keeper could have the arbiter end that keeper's lease after 4 s of silence. So a pause of 5 s was enough.

**The first: options,** compared by reasoning. The first start of a cluster and a restart on empty disks look alike from the arbiter's side, so whatever protects the second delays the first.

| option | result |
| --- | --- |
| Every generation refuses free names for 4 s | Programs would get `ArbiterUnavailable` on a new cluster that says it is up. A rack whose uplink returns after 5 s would still give names away. |
| Openings wait instead of being refused | A call would wait in silence for longer than the promised 5 s. |
| Nodes keep a mark on their own disks | Their disks can be empty too, and a node can be new. |
| **Let no newcomer in until an old node is back, or a lease has passed** | Chosen. The cluster is up later, and then it works. |

Our first version ignored the disks altogether, and kept newcomers out after every restart. A node that started beside a restarted arbiter, while the others were cut off, then joined after 10 s
where it had joined at once, and an older reproduction failed for it. A used disk does prove a restart, so then newcomers are let in, and only free names are held, for up to a lease.

`up` and `bench` make their clusters themselves, and say so with a hidden flag, so they do not wait.
The first start on real machines takes 10 s longer. After a restart of all nodes together with the arbiter, names are refused for 10 s, not 4.

**The second.** Eviction is gone, with its query, its table of lost nodes and its timer. It had been added so that a crashed node's names were free after 5 s. But a pause looks like a crash,
and a wrong owner is worse than a late one. Those names are now free after the lease, or at once when the node restarts.
Three scenarios that expected a name to be free after 5 or 6 s now wait for the lease. Seed 1000000455 then failed: an opening that had tried a dead keeper, and then moved, took a slow answer for mere slowness,
put its deadline off and ended after 5.04 s. Eviction had hidden that. An opening that has met a fault now gets no more time.

**What no design avoids.** A keeper that is silent cannot be told from a dead one, and a dead one's names must become free. So a silence of more than a lease can still cost a name, and the old endpoint is
[told so](bug-a-name-had-two-owners.md). A lease counts from its last renewal, which is up to 2.5 s before the silence.

A new generation at first held free names for only 4 s from the return of the first old node, so that service would resume within 5 s. That gave names away, and it now
[holds them for a lease](bug-a-new-arbiter-holds-names-for-less-than-a-lease.md).

**Tests.** `a_newcomer_waits_for_a_returning_node_or_for_a_lease` and `a_silent_keeper_has_its_name_for_a_whole_lease` in the ledger;
`faults::an_arbiter_on_empty_disks_holds_names_for_a_lease_though_a_newcomer_is_first` on etcd; `naming::a_keeper_that_is_paused_within_its_lease_keeps_its_name` in the simulator.

**Later.** Without eviction, openings try a dead keeper for their whole patience, and that uncovered another defect: the time that a process spent prepared on a move's target was not counted, so an
opening ended after 5.0 to 5.3 s (seeds 9684, 11000000749 and 15000000031). It now counts. Calls' own timeouts still leave that time out, and so can end late.
