# A leader without followers replaced no worker

Status: fixed. Test: `services::exits::a_leader_without_followers_replaces_a_lost_worker`.

**How it showed.** An independent test of the operator's tools used the layout of the deployment guide, in which one of three nodes is cordoned. When one of the other two died, its worker was not replaced until it was back.

**Cause.** The leader took "no follower" for "I may be cut off". But here no follower can be had, and the lease that it checks before each start already proves that it is the leader.

| use of `has_second` | now |
| --- | --- |
| Starting and retiring workers | Needs the lease, and that some node answers. |
| The first workers of a new service | Unchanged. `serve` needs two disks, and a service that it fails to make should run nothing. |
| The pause for workers to report again | Follows a time in which no node answered, or a failed lease with no follower. |
| `is_settled`, for which `update` waits | Only that pause. |
| Ending an attached service whose caller is missing | Unchanged. It cannot be undone, and a lone leader may only be cut off from the caller's node. To wait costs idle workers. |

An update is still adopted only once two disks have it, since the copies then forget the old command.

**Cost.** None measured.
