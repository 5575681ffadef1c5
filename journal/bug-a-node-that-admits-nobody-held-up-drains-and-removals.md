# A node that admits nobody held up drains and removals

**Found by** an independent test of the runbook's rolling restart, on the three nodes of the deployment guide.

| how it showed | cause | fix | test, in `security::` |
| --- | --- | --- | --- |
| The drain of a node with a user's service never ended. | The leader waited for a copy on every open node, also on one that does not admit the user. | It asks a node that has refused a copy, and does not wait for one that denies the user. It still waits for one saved copy. | `services::a_drain_waits_for_no_node_that_does_not_admit_its_user` |
| `jobs remove` hung for a minute and said that the job goes on, though it was removed. | A drain had put a keeper there, and the command took that node's denial for silence. | Such a node lists a user's keepers. If it denies the listing, it has none. | `jobs::one_is_removed_though_a_keepers_node_does_not_admit_its_user` |

**Cost.** None.
