# One client's close killed a whole Unix server

Status: partly fixed. Tests: `sockets::endings::each_is_the_kernels_…`, which compare each ending with the plain kernel, and `sockets::connections::a_unix_socket_shows_…`. All but that of the door failed before the fix.

**How it showed.** In an independent test, a server at a declared path answered and shut down for writing. Its client closed with bytes unread, and the server was killed with 125.

**Cause.** Such a close is a reset for the peer. The warden shows a reset by sending a byte from the program's end and closing the far end on it. After a half-close it cannot send, so it killed the program before that could read a clean end.

**Fix.** The filter reports a half-close, and the warden sends its byte first: a *seal*, which the node leaves unread, and which is taken out for a clean end. It is urgent, so that it cannot be taken for a byte that another thread sends just then.
A move makes it anew. So a lost peer kills no half-closed client either.

Two other ways were weighed. To pass the close on as a clean end would hide from a client that its upload was never read. To keep each connection's last byte unread would stall programs with small buffers, as it does [anchors' servers](unix-servers.md).

**Two more that the table's test and a variation found.** A move failed with `ENOTCONN` if both sides had shut a TCP connection down and the program's end also for reading; that error is now ignored, since the call takes effect.
And the kernel gives a Unix `recv(MSG_WAITALL)` that has a part of its bytes only their count, and drops the reset. The warden now interrupts such a call first, and its rest leaves the error.
A call that began later would drop it too, so the reset of a lost anchor waits until the program has read all.

**A socket for messages** has no urgent bytes, so at first its program was still killed. Its seal is now a message that names the far end's cookie. The kernel shows such a socket's reset before its unread messages,
so that of a lost anchor now waits for them too. `a_socket_for_messages_shows_it_after_a_half_close_and_the_saved_messages` failed before.

**At a declared path** a `recv(MSG_WAITALL)` that began after the loss still dropped the reset. There a loss cannot be told from a close with bytes unread, whose reset must not wait.
But a receive that has some bytes stops before an urgent byte without looking at the error, and the next one skips that byte. So the warden sends one just before each reset.
`sockets::unix::a_peers_crash_is_a_reset_also_after_a_receive_that_got_only_a_part` failed before. A socket with `SO_OOBINLINE` would read the byte, so it gets none, and its receive drops the reset as under the plain kernel.

**A kernel without urgent bytes.** Linux can be built without them for Unix sockets (`CONFIG_AF_UNIX_OOB`). On such a kernel, version 6.18, nine tests of the sockets failed: programs were killed for want of a seal, and a crash passed for an end. Neither use needs them now.

- Every seal is the sixteen bytes that a socket for messages had. A stream's reader could take them along with the program's bytes. So it counts what is queued before it asks whether a seal is expected, and reads no more than that; once one is expected, it peeks first.
- A receive also stops after a byte that brings a descriptor. So before a reset the supervisor takes back what the program has yet to read, and sends it again with `/dev/null` on the last byte. That works with `SO_OOBINLINE` too. A `recvmsg` with room for descriptors gets that one.
- To hold every reset back until the program has read all was written first, and needs no such trick. But the test's program waits for the hang-up before it reads, and would have waited for ever.

**What remains.** A stream gets no seal in a program that has moved with a sandbox, which goes on without the filter. That program is still killed: `sockets::endings::such_a_program_gets_a_reset_and_lives` is expected to fail.

**Cost.** Each half-close of any stage waits for the warden, which was not measured.

**Later,** a program with a sandbox [ceased to move](bug-a-pid-file-excludes-no-other-stage.md#an-independent-test). A stream still gets no seal on a node whose CRIU is not that of `scripts/install-criu`, and that test now uses such a node.
