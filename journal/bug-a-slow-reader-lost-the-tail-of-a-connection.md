# A slow reader lost the tail of a closed connection

Status: fixed. Tests: `sockets::servers::a_closed_answer_waits_for_its_client_longer_than_the_kernel_would_keep_it`, which can fail only since Linux 6.15, and `a_server_can_write_again_once_its_client_has_taken_a_megabyte`.

**How it showed.** In an independent test of the sockets, a program sent 5 MB, closed and succeeded, while its peer read steadily at 2.5 kB/s. After one move, or behind a door, the peer got a reset without the last 92 kB.

**Cause.** The tail lay in the program's closed socket. A door's or an anchor's own socket is announced as writable only once a third of its 4 MB has drained, so nothing was taken from that tail for minutes. The kernel gives a closed socket up after about 330 s of that.

**Fix.** The networks that a stage's sockets are made in keep a closed socket for as long as its peer answers (`tcp_orphan_retries`). And a door or an anchor whose socket is full tries again five times a second.

`TCP_NOTSENT_LOWAT` would smooth that with no timer, but a door would then take only that much for a slow client, and hold its worker for longer. To empty a closed socket at once would put its bytes outside the allowance of memory.

**What remains.** The node still takes a socket's bytes in lumps, so its window is shut for longer than a real peer's would be. A `TCP_USER_TIMEOUT` of 10 s still ended a connection whose peer read 50 kB/s, also with the retries.
By reading, the lumps are a chunk of 256 KiB, and more while a stream's window that had grown shrinks again. To keep the option off the program's socket would show in `getsockopt`.
`a_user_timeout_spares_a_server_whose_client_reads_steadily` is expected to fail.

**Cost.** Five failed writes a second for each stalled connection.
