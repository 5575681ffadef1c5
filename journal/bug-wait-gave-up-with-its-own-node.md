# `wait` gave up with its own node

Status: fixed. Test: `jobs::a_wait_outlasts_a_crash_of_its_machines_only_node`.

**Found by** an independent test of the operator's tools.

**How it showed.** The only node of its machine crashed and was back in a second. `wait` gave 125 at once, and the job ended with 0.

**Cause.** Every failure to join a node was final, as is right for a command that finds no cluster at its start.

**Fix.** Once a command has been joined, that failure is tried again like any other that keeps it from its job, with the same reminder. `attach` and `jobs cancel` share that code.

**Cost.** If the node stays down, 125 comes after a minute.
