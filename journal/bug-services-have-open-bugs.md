# Open bugs of services and doors

Status: open

**An attached service and a drained caller.** An independent test drained the node of a `serve` and killed that. The service still answered a minute later.
Only the controller on the caller's node tells the leader of its caller, and a drain ends that controller. The leader then removes the service after 10 minutes, by reading also if `serve` lives.
To keep the controller would make the drain wait for `serve`. The caller's polls cannot stand in for it, since they stop while its stderr is not read.
`services::drains::known_issue_one_ends_with_its_caller_on_a_drained_node` is expected to fail.

**A door stays down with its first nodes.** A door given as `IP:PORT` fails over only among the nodes on which its service was made, since no others are known to share their machine.
`services::faults::known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made` is expected to fail.

**One late return.** On three busy cores a service was once back 5.9 s after its nodes had restarted. That has not been traced.
