# A node could not join behind a queue

Status: fixed

**Found by** an independent test of the limits on real nodes.

**How it showed.** Behind a round trip of 2.2 s to the arbiter, a new node had not joined after 45 s. One that had joined would have lost its lease.

**Cause.** The client hung up on a dial after 3 s, and on a registration or a renewal after 2 s. A dial takes three round trips, so each try was given up just before its answer, and the next began from nothing.

**Fix.** Slowness no longer ends anything. After the same times the client dials again, but keeps what it has, and takes whichever responds first: a new dial, an old one, or the silent member.
It sends no new query to a silent member, so nothing reaches the arbiter later than it could before. A dial lives for 15 s, since a member waits only 10 s for its first two round trips.

| other option | why not |
| --- | --- |
| Patience from the last measured round trip | The first dial has no measure, and a queue that fills at once still costs a whole new dial, which outlasts the lease. |
| Longer fixed times | A dead member would be left too late for the lease. |

**Test.** `a_node_joins_and_keeps_its_lease_behind_a_round_trip_of_seconds`, in the arbiter's contract.

**Cost.** While no member responds, a node has up to five dials open to each, where it had one. An arbiter that takes over a second to answer [still refuses openings](bug-the-arbiter-failed-across-a-slow-network.md).
