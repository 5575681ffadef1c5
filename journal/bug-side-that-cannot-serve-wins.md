# The side that could not serve won the election

Status: fixed

**How it showed.** A standby with a wrong MTU deposed a healthy holder. A holder with one, or one that could hear but not send, was never replaced. With TCP blocked between two nodes, both sides lost the stream.

**Cause.** The election took any frame for a sign of life, and any frame from a third node for proof that this one could serve. A reader ended when it lost the holder, even if the standby on its own node was about to win.

**Fix.** Only an answer counts as a sign of life, and only the echo of a ping of full size as a witness. Neither side bids without a reader in reach.
A reference whose answer is overdue has the standby test the holder with a ping of full size, since the two may exchange only small frames.
A reference that loses its holder turns to the standby, which says "gone" if it will not go on.

**Test.** `surviving_copy::a_standby_that_gets_no_large_packets_does_not_depose_a_healthy_holder`, the three after it, and `a_holder_is_replaced_when_its_users_large_packets_are_stuck`.

**Cost.** The protocol has changed. Holder and standby exchange pings even while other frames flow one way, and a node that is about to bid sends a few pings of 9 KB.
