# A move took a process to a node that was cut off from its peer

Status: fixed

**How it showed.** The stream was lost within a second of the move, since the two nodes had been out of touch for seconds. From its source the process had reached that peer.

**Cause.** The target proved only once, at the reservation, that it reached the peers. A move can wait for seconds after that, and the process can gain peers or they can move.

**Fix.** The seal names the peers that the source reaches. A target that suspects one of them pings it, and gives way with `PeerUnreachable` if it stays silent for a second. To refuse also for a peer that is out of step or blocked was tried, and refused moves whenever a node had just joined or a link was lossy. So did a refusal on the suspicion alone, which a few lost datagrams can raise.

**Test.** `found::bystanders::a_move_is_refused_if_its_target_has_lost_touch_with_a_peer_since_the_reservation` and `a_move_outlasts_a_brief_suspicion_of_a_peer`.

**Cost.** The protocol has changed. Just after a fault, a move can be refused that would have gone through, and its process be stopped for a second longer.
