# `balance` panicked when a node was cordoned during a sweep

**Found by** an independent test of the operator's tools, on 500 nodes.

**How it showed.** Status 101, with "no entry found for key".

**Cause.** Over 64 nodes are asked in several steps, and a node that left the open set stayed among those yet to be asked.

**Fix.** It is taken off that list too.

**Test.** `balance::model::a_node_that_is_cordoned_during_a_sweep_is_not_asked`.

**Cost.** None.
