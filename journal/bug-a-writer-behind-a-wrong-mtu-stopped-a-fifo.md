# One writer behind a wrong MTU stopped a FIFO for all

Status: fixed

**Found by** an independent test of the limits on real nodes.

**How it showed.** Under a `give-up` of 60 s, one writer's node passed only small packets. The reader on the holder's node closed. No write of a healthy writer was saved until the faulty node was given up, and no status said why.

**Cause.** An inbox did not follow its reader while any seat's node said that its frames were stuck, since the time to that node's loss would begin anew on the next holder. That rule was written when the wait was 4.4 s at most.

**Fix.** The inbox waits only until that node is unreachable. Its loss is then passed on to the next holder, as that of a suspected node already was.

**Test.** `bystanders::a_fifo_follows_its_reader_though_a_writer_is_behind_a_wrong_mtu`. On real nodes the write now returns at once.

**Cost.** None.
