# A storm of probes fed itself

Status: fixed

**How it showed.** With 400 nodes on two cores that other work shared, nearly every node was given up by some peers within a minute, with no fault, in one run of four of `scripts/campaigns overload/rebalance-quarter`.
On one core it came within 40 s of the load's start, and did not end.

**Cause.** Heartbeats alone took 45% of that core. All heartbeat threads have the same priority, and a witness needs twenty times the others' share, so witnesses fell behind first.
All evidence then went stale at once. Each node probed its peers, dialled lifelines, and replaced its witnesses with new ones that gossiped too. Datagrams went from 6,200 a second to over 20,000,
every heartbeat thread waited for the core all the time, and answers came too late: 44,584 losses in 140 s.

**Fix.** The heartbeat thread reads from the scheduler how long it has waited for a core (`liveness/crowding.rs`), and a witness says so in its evidence. A node that is [crowded](../docs/mesh.md#probes),
or most of whose witnesses are, hardly probes, keeps its witnesses, and gives a peer 10 s to answer. The same run then lost no node.

A first attempt went only by each thread's own wait. Half of the nodes stayed just under the threshold and kept the storm going, with 7,876 losses.
The second went by waits alone, and so put errors off where nothing was late: on a node among other busy programs, whose waits are many but short, and on every node of a cluster with two busy witnesses.
The 10 s now also take a late answer, which the dead do not send, and witnesses are believed only by a node that has to share its own core.
To hold probes back only after a late answer let the storm come back in waves: 2,300 losses when that sign lasted 3 s, and 215 when it lasted 30 s. So that is done only among fewer than 32 nodes,
and `a_busy_node_among_fifty_reports_a_wrong_mtu_in_time` is expected to fail.

**Tests.** `mesh::heartbeat_threads_that_are_short_of_a_core_lose_nobody_and_calm_down` and `a_node_that_stays_short_of_a_core_still_loses_the_dead`, for which the simulator can now put all heartbeat threads on one core.
`a_node_that_often_waits_for_a_core_but_keeps_up_reports_a_loss_in_time` and `witnesses_that_are_short_of_a_core_put_off_no_loss_on_other_machines` show the other side.

**Cost.** A flag in evidence, which changes the protocol. While nodes are crowded and answers are late, a death is reported after 12 s or more, as [on any starved node](bug-a-starved-node-reports-a-loss-late.md). A kernel without `schedstat` gives no such sign.
