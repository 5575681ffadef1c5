# A `serve` on a drained node was out of its service's sight

**Found by** an independent test of services, and by reading.

**How it showed.** The test drained the node of an attached `serve`, and killed that. The service still answered a minute later. By reading, the leader would also remove the service after 10 minutes though `serve` lived.

**Cause.** Only the controller on the caller's node spoke for the caller, and a drain ends that controller.

**Fix.** The node that sees `serve` go tells every other of the removal, through tunnels, which a drained node still has. A leader that misses the caller asks every node whether it has that.
`serve` also ties itself to any node of its machine, for when the service's homes are off.

| also considered | why not |
| --- | --- |
| Keep the controller | The drain would wait for `serve`. |
| Count the caller's polls | They stop while its stderr is not read, and under Ctrl-Z. |

**A stopped caller.** A `serve` that is stopped by Ctrl-Z cannot tie itself to a node that restarts. If all its homes did, its service was removed after 15 s.
A node now saves the caller's process number, as the kernel gives it, with the boot's identifier and the time. At its start it looks for that process, and watches it by a pidfd.
A helper of `serve` in another session was not built: a frozen cgroup stops that too, and its death would end the service. A node that cannot see the process, since it restarts in a new PID namespace, still waits only 15 s.
Test: `services::endings::one_whose_caller_is_stopped_outlives_a_restart_of_its_homes`.

**Tests.** In `services::drains`: `one_ends_with_its_caller_on_a_drained_node`, `its_leader_finds_a_caller_on_a_drained_node` and `and_one_whose_homes_are_off_on_another_node_of_its_machine`.
The last two see the leader's count of those 10 minutes start again.

**Cost.** A tunnel to every node from each home when an attached `serve` ends. Up to 20 tunnels a second from a leader whose caller's nodes are drained.
