# A standby that was cut off took over a FIFO that had no reader yet

Status: fixed

**How it showed.** The standby was isolated or mute while the holder was paused or starved for 3 s. The FIFO's writers, on healthy nodes, got `Lost`.

**Cause.** A standby bids only once a reader has answered, and with no reader it bid at once.

**Fix.** Such a standby bids only if a third node has heard it, a writer is on its node or has turned to it, or the cluster has no third node.

**Test.** `found::bystanders::a_standby_that_nobody_hears_does_not_take_an_unread_fifo_from_a_slow_holder`.

**Cost.** None.
