# A timer dropped output on its way to the caller's file

Status: fixed

**Found by** an independent test of unmodified programs. A C program with a timer whose handler lacks `SA_RESTART` lost 28 to 65 KB of 120 MB, with status 0, 4 of 4.

**Cause.** An interrupted write was taken back, and the node then asked the stream whether a pipe would be full. After a pause the stream's window is smaller than the ring's batch, so the answer was yes, and the write got `EINTR`. Stdio throws such a block away.
The question was wrong in two ways. A write that waits for the ring does not wait for a reader. And the stream to the client says nothing of the client's own descriptor, which may be a file.

**Fix.** A write that waits for the ring is always made again. On an output that the client copies, only the client's `Dropped` gives `EINTR` or `EAGAIN`. So the same loss cannot come from other stages' large writes filling the stream either.

To shrink the ring's credit with the window would have cured only the first case.

**Tests.** `ring::no_signal_fails_a_write_to_the_callers_file`, which fails with the binary of 5f87f94b, and the walks with a timer.

**Left open.** An independent test of this fix found that a non-blocking write to the caller's full pipe waits, where bash gives `EAGAIN`, if five other stages each have 1 MiB waiting for that pipe. 5f87f94b does the same.
Its write is probably not yet in the stream, so the client cannot recall it.
