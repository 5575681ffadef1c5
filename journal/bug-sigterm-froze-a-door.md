# SIGTERM froze a door for a minute

Status: fixed. Test: `services::restarts::a_door_serves_while_its_daemon_waits_for_a_node_without_the_arbiter`, which failed before the fix.

**How it showed.** An independent test gave a door's node the mirrors of another node that had lost the arbiter. On SIGTERM the daemon parked its connections at once, and then waited 60 s for those mirrors.

**Cause.** It parked them once it had no other processes, but stopped only once it had nothing at all.

**Fix.** The doors also serve while the node has mirrors, directory entries or relayed links, which only other nodes can take away. Inboxes and names cannot count, since the doors' own are among them.

**Cost.** None measured. If those nodes never act, the connections still stand still for the last 10 s of the timeout.
