# A full node failed writes that a pipe takes

Status: fixed

**Found by** an independent test of what the journal suspected.

**How it showed.** A C program with a timer printed 35,000 bytes to a FIFO, while other FIFOs used up the nodes' budget for shared streams. None of its 5,000 lines arrived, and both commands exited with 0.

**Cause.** An interrupted write failed with `EINTR` whenever the stream was not writable, and stdio drops such bytes. A stream is also unwritable for want of memory, or after about 4,000 unread writes of any size.
A non-blocking write failed with `EAGAIN` in the same cases, and while its reader moved.

**Fix.** The stage asks the core a narrower question, `Interest::Unfilled`: are at least 64 KiB of this descriptor's own writes unread? Only then does the call fail. Otherwise an interrupted call is made again, and a non-blocking one waits.
A writer that shares a FIFO does not know what the others have queued, so it may wait where a kernel pipe would refuse it.

**Test.** `interrupted_writes::a_write_for_which_a_pipe_would_have_room_never_fails`, which fails at 9078b33a.

**Cost.** One more local call before each `EAGAIN`.
