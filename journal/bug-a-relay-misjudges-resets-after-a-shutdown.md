# A relay misjudges resets after a shutdown

Status: open. Tests: `sockets::connections::that_reset_reaches_a_client_that_has_shut_down_both_ways` and the three after it, which are expected to fail.

An independent test compared random calls on carried connections with the kernel's own. No bytes were lost, but these endings differ.

| how it shows | cause |
| --- | --- |
| A Unix client that has shut down for reading gets a clean end, though its server closes with bytes unread. | A far end cannot tell that shutdown from a close, so the relay ends. |
| A Unix server gets a clean end, though its client has shut down for writing and then closed with bytes unread. That test saw it on a declared path too. | The half-close ends the stream to the anchor, so no later receipt could follow, and the last one covers all. |
| After such a half-close a TCP server hears of the reset only once it has sent again. | That stream has ended cleanly. |
| A Unix server is reset for nothing if the connection is shut down both ways while its client has bytes to read. | The anchor closes with the byte that it keeps for a true reset. |

**Fix.** None has been tried. The stage would have to send its half-close as a record, as an anchor does, and learn from the warden whether its program still has the socket.

**In debug builds** the same test ends the warden, by `shutdown` of descriptor -1 in a program with a carried Unix connection: rustix asserts that the number is not negative. A release build answers `EBADF`.
