# The arbiter failed across round trips of 160 ms

**Found by** following a lead of an independent test, whose drains had timed out on such a network.

**How it showed.** With etcd and 80 ms each way between all machines, `status` was healthy and `run --detach` failed after a minute. In 1 of 9 starts the members founded a new generation every 3.6 s, for all 90 s that the test waited.

**Causes.** A query takes at least two round trips, and a node left each member after 300 ms, so it heard about a name only by luck.
An offer to found takes longer than the 300 ms by which founders are staggered. We infer that each member then made its own founding, and dropped the others' offers.

**Fixes.** A node waits twice as long as its last renewal took, and twice as long again after each silence, between 300 ms and 1 s. A founder whose offers have crossed with another's takes that of the lowest seat.

**Tests.** `so_are_its_answers_about_names`, in the arbiter's contract, and `operators::nodes_are_drained_across_round_trips_of_160_ms`, whose three drains took 4.2 to 5.1 s. Only that test meets crossing offers, and by chance.

**Left.** An arbiter that takes over a second still refuses every opening. The lead's own drains ran under heavy load, with loss and reordering, and were not repeated.

**Cost.** A second member that fails within 2.5 s of a first is left after up to 1 s, in place of 300 ms.
