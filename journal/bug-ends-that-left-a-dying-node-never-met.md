# Two ends that left a dying node never met

Status: fixed

**How it showed.** Both ends of a stream left one node as it died, and the directory's shards were out of their reach. The stream was lost, though the two
new nodes could talk.

**Cause.** Each end named only the dead node, and only the directory could bring them together.

**Fix.** A move's reservation names the targets of the source's other moves that share a stream with it. While the source is suspected, the target asks
those nodes, and publishes there, as if they were shards. The later move always knows of the earlier, which is enough.

**Test.** `found::moves::ends_that_leave_one_node_at_once_meet_though_no_other_node_is_in_reach`.

**Cost.** A new field in `Reserve`, and a set of a process's inboxes for each move in progress.
