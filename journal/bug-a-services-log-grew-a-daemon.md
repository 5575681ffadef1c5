# A user's messages to a service's leader grew the daemon past the quota

**Found by** an independent reading of the design, and then shown on real nodes.

**How it showed.** A user stopped their `serve`, connected to the leader's name and sent it a worker's output. The daemon grew by 514 MiB, at a quota of 64.

**Cause.** A full log held back only sockets that had reported as workers, and took messages of any size. Two more things grew in the same way: a controller's report was kept whole for each socket, and so was all that a peer did not read.

**Fix.** Output is taken only from workers, in their own size of chunk. A report is cut to what the service's definition allows, and only one socket for each node keeps doors. A message that waits is replaced by the next of its kind.
So the leader keeps a bounded amount for each socket, and sockets count against the quota.

**Test.** `security::services::made_up_messages_to_its_leader_do_not_grow_a_node`. With output taken as before, a daemon grew by 203 MiB. Its first form hung there, as it had no timeout for a sender that is rightly held back.

**Cost.** None.
