# Open bugs of services and doors

Status: open

**A door stays down with its first nodes.** Another node of the machine [opens a door](bug-a-door-stayed-down-with-its-first-nodes.md) given as `IP:PORT` only when their leases have ended, and only for a detached service.
`services::faults::known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made` is expected to fail.

**A worker that dies with its leader.** An independent test saw resets for 7 to 11.5 s. The next leader waits for the dead one's name to lapse, and then for workers to report. To take over sooner would give a leader that is only cut off a rival.
`services::faults::known_issue_a_worker_that_dies_with_its_leader_is_replaced_in_time` is expected to fail.
