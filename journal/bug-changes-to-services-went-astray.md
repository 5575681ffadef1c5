# Changes to services took effect though they had failed, or the reverse

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One machine's administrator removed another user's service without the key. That failed, but the service went at the machine's next restart. | The local node took the change, and a leader believes any node. | The command first asks who would take it. It changes nothing unless two nodes would, and it sees the leader. | `security::services::one_machines_administrator_is_refused_and_changes_nothing` |
| That administrator's `kill --from` did the same. | Nodes pass a purge on. | If other machines deny the command and none takes it, this one's nodes only drop their own copies. | `nor_does_that_ones_kill_from_end_it_on_other_machines` |
| Of six removals at once on 40 nodes, one succeeded and its service went on. | The commands used up their user's 64 connections, and the last check did not look at what the nodes had. | It tells again each node that is behind. All commands wait for up to 2 s for a connection. | `many_removals_at_once_all_take_effect` |
| A service could not be scaled or removed after its leader's node had dropped its user. | The leader kept its name, and its node denied the owner. | It gives way, as at a quota. | `its_leader_gives_way_on_a_node_that_no_longer_admits_its_user` |
| A `serve` that was killed and started again at once left its name taken for good. | The node noted the new service before it refused it for the old one's controller. | The command waits for that to end, and a refusal notes nothing. | `services::endings::one_that_is_killed_can_be_started_again_at_once` |
| `serve --detach` failed when its node restarted, and its service stayed. | It gave up at the first failed poll, and ignored that its removal had reached nobody. | It waits 30 s, as an attached one does. If it cannot remove the service, it names it. | `one_that_is_starting_outlasts_a_restart_of_its_machines_node` |
| The first node crashed just after it had saved a new service. `serve --detach` failed without naming that, and it ran on. | A lost connection passed for a refusal. | The command removes the service through the machine's other nodes, or else names it. | `services::starts::one_whose_node_crashes_as_it_is_made_is_named`, `or_is_removed_if_the_machine_has_another_node` |
| Without `--allow-root`, root could change no service while any node was down. | The command tried the leader's name as a process, which root may not have. | The node asks the arbiter for it. | `security::services::root_with_the_key_removes_one_while_a_node_is_down` |
| A node that could not write its state directory refused every new service after 16. | Failed writes counted against the bound on writes that wait. | They no longer do. | `services::drains::names_that_cannot_be_saved_keep_no_new_service_out` |
| A stopped `serve` whose service had been replaced took its successor's stderr when it went on. | A caller asked for the log by name alone. | It gives its service's identifier. | `services::endings::a_removed_ones_caller_takes_none_of_its_successors_stderr` |
| One that went on while its node restarted gave up at once, and so ended its service. | It counted the time for which it had been stopped. | It counts from the first failed poll. | `a_caller_that_resumes_while_its_nodes_are_down_waits_for_them` |

An administrator may open every name, the leader's too. So the first two keep a command from doing harm, and are no barrier to such a person.

**Open.** If every node with a copy drops the user, no other can lead, and the owner is still refused. `security::services::known_issue_so_it_does_if_no_node_with_a_copy_admits_that` is expected to fail.
No fix was tried.

**Cost.** One more question to each node for `kill --from`, for a named `serve`, and for a change to another user's service.

**Since then** these facts have moved to the arbiter, which closes what was left: [services-in-the-register.md](services-in-the-register.md).
