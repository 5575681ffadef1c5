# A relay misjudges resets after a shutdown

Status: fixed. Tests: `sockets::connections::that_reset_reaches_a_client_that_has_shut_down_both_ways` and the three after it, which failed before.

An independent test compared random calls on carried connections with the kernel's own. No bytes were lost, but these endings differ.

| how it shows | cause |
| --- | --- |
| A Unix client that has shut down for reading gets a clean end, though its server closes with bytes unread. | A far end cannot tell that shutdown from a close, so the relay ends. |
| A Unix server gets a clean end, though its client has shut down for writing and then closed with bytes unread. That test saw it on a declared path too. | The half-close ends the stream to the anchor, so no later receipt could follow, and the last one covers all. |
| After such a half-close a TCP server hears of the reset only once it has sent again. | That stream has ended cleanly. |
| A Unix server is reset for nothing if the connection is shut down both ways while its client has bytes to read. | The anchor closes with the byte that it keeps for a true reset. |

**The first plan.** The stage would have to send its half-close as a record, as an anchor does, and learn from the warden whether its program still has the socket.

That was not built. A record waits behind bytes that a server does not read, which is also why [a server with a small buffer was reset after 4.5 s](unix-servers.md#a-reset-for-unread-bytes).
A window of unconfirmed bytes would let records overtake. But its receipts would wait behind a download, so a client that uploads before it reads would hang, unless both sides buffered a whole window outside the core's quota.

**Fix.** A half-close and a close now travel apart.

- A carried Unix connection has a second stream, which has the stage's receipts and ends only at a close: cleanly, or as a loss for a reset. The timer of 4.5 s is gone, and so is the refusal to move a client whose server has a small buffer.
- A relay stays for as long as a close could still be a reset. The kernel's `unix_diag` tells it a peer that has closed from one that has shut down both ways, and the filter reports every `shutdown`, so that such a socket has its seal too.
- Over TCP and at a declared path, a reset after a half-close abandons the stream. The other side's wait for its reader then asks whether that was lost, and resets its socket once it has passed on the end.
  `sockets::endings::a_close_with_bytes_unread_resets_a_declared_connection_after_any_shutdowns` compares that with the kernel.

**Cost.** A carried Unix connection takes four streams of the quota, and not two.

**What remained.** A declared connection has no second stream, since its peer may be a program on the client libraries. Once it has ended in both directions, nothing can carry a later reset: `so_it_does_after_both_sides_have_shut_down` was expected to fail.
The kernel too shows the end first, to a peer that reads before that close.

**The cause of that** was in the core, where a shutdown *is* the close of one reference. After two of them the sides shared nothing through which a loss could be told. The same held after `SHUT_RDWR` on one side, which no test had tried.

| option | why not |
| --- | --- |
| A second stream, passed with the first write | A program on the libraries would get a byte and an end that nobody sent it. |
| A second stream, found by a name | Each connection would ask the arbiter. |
| A mark of the end that keeps only the writer's seat | It covers `SHUT_WR`, but not two sides that have shut down for reading. |

So the core has `Request::HalfClose`, which looks like a shutdown and keeps the reference. For writing it is the ordinary numbered close, after which the writer keeps its seat, so the holder needed no change.
For reading it is a word to the holder, which fails the writers' calls with `BrokenPipe` and ends nothing. The reader repeats it in each attachment, so no copy needs it.
A declared connection's relay uses it while its program has the socket, and stays until one of the programs closes. An ordinary close costs no further message.
The test now has all 16 pairs of shutdowns, with either side closing, with and without bytes unread, and with and without moves.

**In debug builds** the same test ends the warden, by `shutdown` of descriptor -1 in a program with a carried Unix connection: rustix asserts that the number is not negative. A release build answers `EBADF`.

An independent test had a Unix server close, with and without bytes unread, on a moved client and on a plain one. `recv`, `MSG_PEEK`, `splice` and Node saw the same in both.
Before a reset, `recvmsg` got the descriptor of `/dev/null`, or `MSG_CTRUNC` if it had no room, and all the bytes. `MSG_WAITALL` got the reset that the kernel swallows.
