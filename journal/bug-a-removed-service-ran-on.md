# A service that was removed in a partition ran on, unlisted

**Found by** an independent test of the connectors and services.

**How it showed.** `remove` succeeded on a side with two of five nodes. After the healing the service still answered, `list` hid it, and `remove` knew no such service.

**Cause.** Any two disks confirmed a change. A node with a removal runs no controller, so it told nobody unless the leader happened to recruit it.

**Fix.** A change is refused whole unless every node answers, or the arbiter says that this machine is in the cluster and no silent node leads. It goes to every node that answers, and the same check is made again afterwards.
A leader that may have missed something, since it is not the first or its node has registered anew, sends an envoy to each node in turn. `list` and `remove` see a leader that has yet to hear of its removal.

| also considered | why not |
| --- | --- |
| A majority of the copies | A service must start again from any one disk, and the set of copies changes. |
| Each removal polls the leader's name | 1,024 removals for each user on 2,000 nodes would never stop asking. |
| The last leader stays as a tombstone | It would hold a quota and the name for as long as one node is dead. |

Copies that are cut off serve on until they are back, as their workers always did. A leader that knows of workers does not wait for its envoys, since a silent node would hold up their replacement.

**Old disks.** A second independent test had a removed service start from old disks and answer for a moment, while its one envoy waited for a silent node. A leader that knows of no worker now starts none until a node without a copy has answered,
or none is left to ask, and sends four envoys at once until then. Test: `copies_that_missed_a_removal_start_no_worker_beside_silent_nodes`.

**Cordoned nodes.** A second independent test had a removal saved only on those, and no envoy can move there. To refuse such a change left the case in which they were cordoned afterwards.
An envoy is now a control request through a tunnel, which reaches any node, and the refusal is gone. Test: `a_removal_that_only_cordoned_nodes_have_reaches_its_copies`.

**Workers that missed it** ran on for 18 s after their node was back. That showed as rounds of `services::seeded` that took so much longer by chance, and could have taken it past its limit.
Their node now asks another each second. Test: `a_worker_that_missed_its_removal_ends_in_time`.

**What no fix can change.** Copies run on while every node that has the change is silent. They cannot tell that from a cluster in which nothing was changed, and there they must go on.

**Tests.** In `services::partitions`: `a_machine_that_is_cut_off_neither_makes_nor_changes_one`, `a_removal_reaches_copies_that_were_all_cut_off` and `a_scaling_reaches_copies_that_were_all_down`. Each failed with 9078b33a.

**Cost.** After the leader's death a change waits about 10 s for its name to lapse. While both the arbiter and some node are down, changes are refused. Each later leader opens a tunnel to every node, at most 20 a second.
