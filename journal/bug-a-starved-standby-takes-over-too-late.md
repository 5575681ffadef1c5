# A starved standby takes over too late from a holder with a wrong MTU

Status: partly fixed

**How it showed.** Large packets to and from a shared stream's holder are dropped, while its standby's main loop stalls for 0.7 s or more at a time. After 4.4 s the holder and the ends on other nodes gave
each other up, with explicit errors. With a healthy standby they would have gone on.

**Cause.** The holder still answers small frames and reaches the arbiter. It bids 3.5 s after its standby falls silent, and the starved standby, which needs several turns of its main loop, bids later than that.

**Fix.** The holder no longer leaves it to a race. When the frames of an end are stuck, it sends a third node a ping of full size. If that sticks too, and no node has echoed one for 1.7 s, the fault is its own. Whether a frame is
stuck is told by the kernels, so a starved node does not look like a faulty one. The holder then abdicates, which is one small frame and needs no verdict, and sends the references on (`inbox/giving_way.rs`).
A standby tells a reference that has turned to it that there is no such inbox only once its holder has answered a later ping, since the abdication may be waiting on another link.

To have a starved standby bid sooner would let overload alone depose healthy holders. To have the holder wait for the standby's loss gains 0.9 s, which was not enough.

**Left.** A holder that has saved bytes does not abdicate. It sees the same in two runs: the standby lives by its heartbeats, and says nothing. In one the standby will serve the bytes.
In the other it dies first, or its readers do, and the holder's own reader could have had them. That reader is due the bytes or an error within 5 s, and it can have them only by a win. So the bytes win, and the other ends get their error.

**Tests,** in `overlapping::`: `a_starved_standby_replaces_a_holder_with_a_wrong_mtu`, and for the other side `a_holder_does_not_give_way_for_the_wrong_mtu_of_another_node`.
`a_starved_standby_replaces_a_holder_with_a_wrong_mtu_and_saved_bytes` is expected to fail.

**Cost.** One ping of 9 KB when an end's frames are stuck. One more round trip before a standby turns a reference away. Until the standby has made a new copy, its death ends the stream, which has no saved bytes then.

The same is open for a holder that reaches only the arbiter, as in seeds 3061000024 and 3061001936: it bids late, but the starved standby is later. No fix was tried.
Test: `found::slowness::a_starved_standby_outbids_a_holder_that_reaches_only_the_arbiter`.
