# Names could crowd renewals and verdicts out of the arbiter's queue

Status: fixed

**Found by** holding that queue to [the rules for rations](rations.md). It was shown by a unit test, and not on real nodes.

**Cause.** A member has one queue of 16,384 commands, and drops what does not fit. A user may have 1,792 connects in progress on each node, and each for an unknown name is a query. So one user on ten nodes can fill it.
Renewals, and the questions of frozen moves and failovers, then waited behind 32 batches or were dropped.

**Fix.** Those have a lane of their own, and each lane is sure of half of a batch. A registration stays with the names: it raises the serial number below which a node's claims are void, so it must not overtake them.

**Test.** `a_flood_of_names_keeps_out_no_renewal_and_no_question`.

**Still open.** Such a flood can have other users' openings refused, and put a registration off. The arbiter does not know whose a query is.

**Cost.** None.
