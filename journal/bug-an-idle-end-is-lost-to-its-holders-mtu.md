# An idle end of a shared stream was lost to a wrong MTU at its holder

Status: fixed

**How it showed.** In a siege of the simulator, a FIFO's writer was lost though a standby could have taken over.

**Cause.** A standby tries its holder with a ping of full size only when a reference says that an answer is overdue, and an idle one awaits none. If another stream's frames stuck on the
same link, the two nodes lost each other, and the holder evicted the idle end before the standby had noticed anything.

**Fix.** A node that hears that a holder's frames for it are stuck tells the standbys of its references there, with one message for each standby's node.

**Test.** `found::bystanders::an_idle_writer_outlives_a_wrong_mtu_at_the_holder_of_a_shared_pipe`.

**Cost.** Four small messages a second for each such pair, and the standby's large pings, while a link is stuck.
