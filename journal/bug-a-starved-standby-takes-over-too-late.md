# A starved standby takes over too late from a holder with a wrong MTU

Status: open

**How it shows.** Large packets to and from a shared stream's holder are dropped, while its standby's main loop stalls for 0.7 s or more at a time. After 4.4 s the holder and the ends on other nodes give
each other up, with explicit errors. With a healthy standby they would have gone on. Seeds 3000000999 and 3000003761 of the simulator showed it.

**Cause.** The holder still answers small frames, so only slower signs start a failover, and the starved standby does not finish it before the mesh's deadline for the stuck frames.

**What is left to do.** There was no time to try a fix. A standby that bids sooner while it is starved would depose healthy holders under overload.

**Test.** `a_starved_standby_replaces_a_holder_with_a_wrong_mtu` is expected to fail.
