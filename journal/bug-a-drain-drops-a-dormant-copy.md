# A drain dropped the last copy of a paused reader's bytes

Status: fixed

**How it showed.** A shared stream's holder died while its other reader was paused or cut off, so the standby kept the saved bytes as a dormant copy. That node was then drained. The drain ended at once,
and the reader got `Lost` in place of its bytes when it came back.

**Cause.** A dormant standby does not bid, and only a holder can make another copy. So a draining node dropped it.

**Fix.** It bids when its node drains. As the holder it then hands the queue to another node, like any that is kept for stragglers.

**Test.** `stragglers::a_stragglers_bytes_outlive_the_drain_of_their_node`.

**Cost.** Such a drain needs a verdict. If the arbiter has forgotten the question, it [waits](bug-drains-that-wait-for-others.md) until the holder's or the reader's node is back or has restarted.
