# Open bugs of services and doors

Status: open

**A door stays down with its first nodes.** A door given as `IP:PORT` fails over only among the nodes on which its service was made, since no others are known to share their machine.
`services::faults::known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made` is expected to fail.

**One late return.** On three busy cores a service was once back 5.9 s after its nodes had restarted. That has not been traced.
