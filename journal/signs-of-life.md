# Signs of life, sessions and the 4.4-second deadline

Date: 2027-01-04. Commits: `6698d43`; entry in `e73d6b9`. Numbers: the command was not recorded.

**Problem.** An error must come within 5 s of a fault, a fault under 1.5 s must cause none, and there can be no timer or heartbeat for each
stream. One datagram a second between two nodes has to vouch for all their streams.

**The deadline.** A sign proves both directions only through its echo. At 1 Hz, collected on a 250 ms beat, the latest proof can be 2.25 s old
when a fault strikes. Add 1.5 s of fault and 0.5 s to probe, dial and attach, and the deadline cannot be under 4.25 s. It cannot be much over
4.4 s on a busy machine. `limits.rs` asserts both sums.

A cheaper proof was considered: count a sign as fresh if its sender has heard from us lately. It was dropped, because a one-way cut followed by
a crash would then be reported 5.7 s after the cut.

A failover does not fit into the 2.15 s that may be left, once the arbiter needs an election too. So nodes around a shared inbox use 4 Hz.

**Sessions.** Suppose that A gives up on B during a cut, and B does not. After the cut A answers B's signs again, and B believes for ever in an
attachment that A has dropped. A frame that says so can be lost with the link. So every sign names its sender's session, which changes whenever
the sender may have missed or dropped anything, and frames of an older session are ignored.

**Times, not ages.** Messages first carried "out of touch for 0.3 s". A frame that sits in a cut for three seconds then restarts the countdown. They
now carry the sender's clock, and each node estimates each peer's offset from its least delayed sign. Only giving up depends on that estimate.

**A census, not reference counts.** Which peers to watch is worked out afresh every second from the streams that exist. A count that was wrong once
would be a hang or a leak for ever.

## What the simulator then found

Every late error that it found was a countdown that had been restarted by something that looked fresh and was not.

| what restarted it | cure |
| --- | --- |
| A peer's first sign had waited for the dial, so its clock seemed later than it was. | Answer a greeting with a probe, for a second sample. |
| A pause made a node forget a peer, and its clock, in the middle of a move. | A move keeps its peer watched. |
| Two one-way cuts in a row left an old stamp to be echoed. | Echo only a stamp heard in the last 1.2 s. |
| The link was reset just as a long cut healed, and the seat counted from the new proof. | Such a seat gets 1.5 s, not 4.4. |
| One side gave up as the cut healed, and the other never heard. | Each side remembers whom it gave up, and says so when asked. |
| A request for a duplicate's seat had waited out a pause. | The duplicate takes its sponsor's countdown. |
