# `status` was healthy with a door down

Status: fixed

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**How it showed.** A node came back from a restart and could not open its door, since the port was taken. Every connect was refused, and `status --wait` gave 0, so a rolling restart went on.

**Cause.** `status` asked only whether a service had a worker.

**Fix.** A door that is absent or has failed on a node that is up is a problem. A leader judges that too, for a caller who may not list its service.

**Test.** `services::faults::nor_while_its_door_is_down_on_a_node_that_is_up`.

**Cost.** After a restart, `status --wait` also waits for that node's doors.
