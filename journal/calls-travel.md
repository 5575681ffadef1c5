# What travels in a move, and what the move waits for

Date: 2027-01-04. Commits: `6698d43`; entry in `e73d6b9`. Numbers: none were measured.

**Problem.** A process is nearly always blocked in some call when it is moved. Each kind of call has to end up either done or not done.

**Options.** Compared by reasoning.

1. *Interrupt every call, and let the program repeat it.* A write in flight has no safe answer to give.
2. *Carry every call in whatever state it is in.* A claim on a connection, or a request for a seat, would then be repeated from a second node,
   and its first copy could arrive after the second has been turned down or closed. That grants a connection to nobody.
3. *Carry the numbered calls, and wait for the rest.*

**Decision.** The third. Reads, writes, closes and waits travel, since their numbers make any repeat harmless. A waiting connection is withdrawn, which
is a local step, and made again on the target. Open claims on connections, duplicates and calls to the arbiter take a round trip, and the move
waits for them *while the process still runs*. New ones are parked until the move is over.

In the same spirit a read with an open claim cannot time out: it waits the one round trip, and returns the bytes if they come. The first design kept a
cancelled read's grant with the reference, which is prefetching by another name and needs rules of its own for close and for moves.

**Buffered bytes go in the seal**, not in the copy before it. They are bounded by the windows, the process is stopped either way so that no read
could happen sooner, and there is no second code path for "what changed". The cost is that a writer to a full inbox sees the stall grow by the time
that it takes to send up to 1 MiB and one write.
