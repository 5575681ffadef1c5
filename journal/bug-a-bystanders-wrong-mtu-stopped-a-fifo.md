# A bystander's wrong MTU stopped a FIFO for good

Status: fixed

**Found by** an independent test of faults on real nodes.

**How it showed.** In a cluster of three, a FIFO's ends and copies were on two healthy nodes. The third passed only packets of up to 900 bytes. A write of 2 MiB waited for ever.

**Cause.** A backlog waits for a third copy while any node looks fit for one. Such a node answers probes, so it is never suspected, and its loss made the core forget it. So it was a fresh candidate every 4.4 s.

**Fix.** A node that has had a backlog in the last 30 s remembers which buddies it has lost, and counts them as out of reach until one answers a ping of full size. It sends those pings at each sweep.
So a write waits for such a node once, until it is unreachable or lost, and the third copy is made as soon as that node heals.

A bound on the wait, after which the stream goes on with two copies, would also have ended the wait for a third node that is only slow. To remember a loss without pinging would have saved later writes with two copies long after a healing.

**Tests.** `bystanders::a_backlog_waits_only_once_for_a_node_behind_a_wrong_mtu_and_has_its_third_copy_when_that_heals`. On real nodes the write took 2.6 s.

**Cost.** A node with a backlog goes on dialling a buddy that is in the roster and out of reach, as it did before, and logs each loss.
