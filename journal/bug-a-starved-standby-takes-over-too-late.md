# A starved standby takes over too late from a holder with a wrong MTU

Status: open

**How it shows.** Large packets to and from a shared stream's holder are dropped, while its standby's main loop stalls for 0.7 s or more at a time. After 4.4 s the holder and the ends on other nodes give
each other up, with explicit errors. With a healthy standby they would have gone on. Seeds 3000000999 and 3000003761 of the simulator showed it.

**Cause.** The holder still answers small frames, so only slower signs start a failover, and the starved standby does not finish it before the mesh's deadline for the stuck frames.

**Why it is still open.** No fix has been built; three were weighed against traces. The holder bids 3.5 s after its standby falls silent, even with no sign that it can pass large packets, and the starved
standby bids later than that.

- If the standby bid sooner while it is starved, overload alone would depose healthy holders.
- If the holder waited until the mesh has lost the standby, it would gain 0.9 s. In the traces the standby was later still.
- If the holder never bid without that sign, it would have to tell its own ends of a loss with no verdict, and so give up a copy while the other is on a starved node. That trades an error for saved bytes.

No saved byte is lost here: the holder goes on with its own readers.

**Test.** `a_starved_standby_replaces_a_holder_with_a_wrong_mtu` is expected to fail.
