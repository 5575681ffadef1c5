# A drain cut a worker's grace short

Status: fixed. Test: `evictions::a_worker_has_the_whole_grace_for_its_connection`.

**Found by** an independent test of the operator's tools.

**How it showed.** Under `drain --deadline 2m --grace 2m`, the connection of a worker that could not move was reset after 31 s.

**Cause.** The warning retired the worker with the 30 s of one that is scaled away.

**Fix.** It retires with no limit. The drain's deadline already ends it, and `uncordon` now spares the connection.

**Cost.** None.
