# A FIFO without readers stayed on a node with a wrong MTU

Status: fixed

**How it showed.** A FIFO that had only writers was held on a node that passed no large packets. Its writers on healthy nodes got `Lost`, though the standby was healthy too.

**Cause.** Such a holder [gives way](bug-a-starved-standby-takes-over-too-late.md) to its standby, but did so only for a reader on another node.

**Fix.** Until a FIFO has a reader, a writer whose frames are stuck is reason enough.

A seed then showed that the holder's word to its standby could be lost with a link that was reset as the fault healed. The standby turned the ends away, so the word is now repeated after a reset.

**Tests.** In `overlapping::`: `a_fifo_without_readers_leaves_a_holder_with_a_wrong_mtu` and `a_holder_that_has_given_way_says_so_again_after_a_reset`.

**Cost.** The writers on the faulty node are lost in place of the others.
