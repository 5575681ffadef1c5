# One client's close killed a whole Unix server

Status: fixed. Tests: `sockets::endings::each_is_the_kernels_…`, which compare each ending with the plain kernel, and `sockets::connections::a_unix_socket_shows_…`. All but that of the door failed before the fix.

**How it showed.** In an independent test, a server at a declared path answered and shut down for writing. Its client closed with bytes unread, and the server was killed with 125.

**Cause.** Such a close is a reset for the peer. The warden shows a reset by sending a byte from the program's end and closing the far end on it. After a half-close it cannot send, so it killed the program before that could read a clean end.

**Fix.** The filter reports a half-close, and the warden sends its byte first: a *seal*, which the node leaves unread, and which is taken out for a clean end. It is urgent, so that it cannot be taken for a byte that another thread sends just then.
A move makes it anew. So a lost peer kills no half-closed client either, and the test that expected that kill now has a `SOCK_SEQPACKET` socket.

Two other ways were weighed. To pass the close on as a clean end would hide from a client that its upload was never read. To keep each connection's last byte unread would stall programs with small buffers, as it does [anchors' servers](unix-servers.md).

**Two more that the table's test and a variation found.** A move failed with `ENOTCONN` if both sides had shut a TCP connection down and the program's end also for reading; that error is now ignored, since the call takes effect.
And the kernel gives a Unix `recv(MSG_WAITALL)` that has a part of its bytes only their count, and drops the reset. The warden now interrupts such a call first, and its rest leaves the error.
A call that began later would drop it too, so the reset of a lost anchor waits until the program has read all.

**What remains.** A `SOCK_SEQPACKET` socket has no urgent bytes, so its program is still killed. At a declared path a `recv(MSG_WAITALL)` that begins after the loss, and finds only a part, still drops the reset:
there a loss cannot be told from a close with bytes unread, whose reset must not wait. `sockets::unix::a_peers_crash_is_a_reset_also_after_a_receive_that_got_only_a_part` is expected to fail.

**Cost.** Each half-close of any stage waits for the warden, which was not measured.
