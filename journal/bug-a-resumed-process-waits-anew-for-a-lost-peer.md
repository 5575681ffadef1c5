# A process that resumed on its source waited anew for a lost peer

Status: fixed

**How it showed.** Found by the simulator's sweep, in a siege. A wrong MTU parted a move's source from the target and from a peer. The move was refused, and a write to that peer failed 6 s after the process had resumed.

**Cause.** A sealed process misses the losses of its node. The source noted them only for the target's sake, and did not act on them when it took the process back.

**Fix.** The source ends what still leads to those nodes or to a lost target, as the target would, unless they answer again.

**Test.** `found::deadlines::a_writer_that_resumes_does_not_wait_anew_for_a_peer_that_was_lost_meanwhile`.

**Cost.** None.
