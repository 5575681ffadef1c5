# A door dropped saved bytes

Status: fixed

**How it showed.** A TCP peer that read 20 KB/s got 200,000 of 500,000 saved bytes and then a reset: after the writer's node was killed, or after a clean close
if the peer sent one more byte. And `drain` called a node safe to switch off while saved bytes were only in its kernel.

**Cause.** A connection that was to end in a reset waited only 300 ms for the next acknowledgement, and TCP opens its window in steps that are seconds apart. One
that was to end cleanly let go when its last byte was written to the socket.

**Fix.** Either way the connection's process stays until the peer has acknowledged every byte. What the peer sends to an inside that reads no more is discarded,
so that a peer which reads only after it has sent gets there.

One case has to give way, or a peer that only ever writes would never be told. It is reset once it has sent 4 MiB that nobody reads, more than sockets buffer,
and is still sending after it has taken nothing for 4.5 s. Both are counted from the last byte that it took, so the reset still comes within 5 s of a fault.
The first attempt also reset a peer that had sent as much and then stopped, and so cut short the answer to a large request if that was read slowly.

**Tests.** `an_outside_that_stalls_still_gets_the_saved_bytes_of_a_lost_process` and the three after it, in `crates/node/tests/daemons/doors.rs`.

**Cost.** A peer that never reads holds its place at the door, and holds up a drain, until it goes or is killed. A peer that only writes is told after 4.5 s, and not 0.3 s.
