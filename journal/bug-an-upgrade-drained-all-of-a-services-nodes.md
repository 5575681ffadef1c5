# An upgrade drained all of a service's nodes at once

Status: fixed

**Found by** an independent test of 0.2.0.

**How it showed.** A service had `--nodes` of two neighbours, and both were in one batch. Its workers had nowhere to go, so the upgrade stopped at its timeout, at every try.

**Cause.** Batches kept a service's doors apart, and knew nothing of where work may run.

**Fix.** If a drain has not ended at the timeout, the batch is called off, and that node goes alone. That also covers work which has room only on another node of its batch.
To have each drain report its processes' lists of nodes would spare the wait. It was not built, as it covers only the one cause.

The first fix only parted nodes of which several were held up. An independent test stopped it again with one worker, whose other node was empty and so drained.

**Test.** `upgrading::nodes_whose_work_may_run_only_on_each_other_go_apart`.

**Cost.** One `--timeout` for each such batch. Where work cannot move at all, the error comes after two timeouts.
