# A leader left its service short of workers or zones

**Found by** an independent test of services.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With its user at `quota-processes` on the leader's node, no worker or copy was replaced. | Each is first a process on that node. | Such a leader gives way after 1 s if a follower has room, and those with room bid first. | `security::services::a_leader_at_its_users_quota_gives_way` |
| One full disk left services with all three copies in the other zone. | A copy that could not be saved counted for its zone. | It does not. | `services::drains::a_copy_that_cannot_be_saved_stands_for_no_zone` |
| A removed service ran for good, if its user was at that quota on the nodes that knew. | An envoy took that refusal for an answer. | Envoys are [no processes any more](bug-a-removed-service-ran-on.md). | `services::partitions::a_removal_that_only_cordoned_nodes_have_reaches_its_copies` |

**Cost.** A change of leader starts a detached service's log again.
