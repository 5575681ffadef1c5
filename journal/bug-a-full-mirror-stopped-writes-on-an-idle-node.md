# A backlog on a mirror's node stopped a byte on an idle one

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** 33 MiB lay unread on one node. On another, idle node, the same user's write of one byte to an empty pipe waited for as long as they did, with three more nodes idle.

**Cause.** The pipe's mirror was on the full node. Such a mirror has its holder take only the writes that a reader waits for, and nothing ever replaced it.

**Fix.** A holder that has room itself replaces a mirror or a standby that keeps a write out. It tries each node once in 30 s, so a cluster that is full everywhere does not copy without end. A standby goes only to a node that is as safe from the loss of the holder's zone.

To shun the full node for all streams was simpler, but would have kept a FIFO from following its reader there.

**Test.** `bystanders::what_lies_unread_on_a_mirrors_node_stops_no_write_elsewhere`.

**Cost.** A stream whose only standby in another zone is full still waits for it.
