# A node that was down was known by any of its earlier runs

**Found by** an independent test of the operator's tools.

**How it showed.** After a rolling restart, `jobs cancel` took a node that was cut off for a drained one, and spared its work. `declare-dead NODE --discard` declared an earlier run, and succeeded.

**Cause.** A daemon listed every departed run of a name, in the order of a hash table, and commands kept one.

**Fix.** It lists only the last run that the roster had.

**A tombstone** also hid the dead node for which it waited, so `declare-dead` refused that once the listings had forgotten it. It now names that node itself.

**Tests.** `operators::a_node_that_is_down_is_known_by_its_last_run` and `jobs::the_tombstone_of_a_job_goes_when_its_missing_keepers_node_is_declared_dead`.

**Cost.** None.
