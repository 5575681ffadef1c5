# A worker of `serve` took half an upload for the whole

Status: fixed

**How it showed.** When the door's node died, or the TCP client reset, in the middle of a request, the worker's program read a clean end and acted on what it had. Nobody was told.
Found by a tester of the clients, on real nodes.

**Cause.** Its stdin was a kernel pipe, which can only end. `run` tells of such a loss by its status, but `serve` has none for a connection, and kept quiet about resets.

**Fix.** A worker's stdin is a FUSE file, as its stdout is. After the saved bytes one read fails with `ECONNRESET`, as on a socket, and `poll` wakes for that.
With `--buffered-writes` there are only kernel pipes, which is limit G, and there `serve` now reports the loss before the program sees the end.
To kill the program instead was rejected: a pipe does not show whether it waits for more, or is acting on a whole request whose client has left.

**Tests.** `serve::an_upload_that_is_cut_short_has_no_clean_end` and the one after it, in `crates/cli/tests/programs`.

**Cost.** Each read of a worker's is a call to its node, and nothing is read ahead. As on a FIFO, `FIONREAD` says 0, bash's `read -t 0` finds nothing, and `splice` from stdin fails; a tester of the fix found that all three had worked.
 With a debug build, `wrk` made 4,000 to 5,000 small requests a second before, and 4,300 to 4,400 after. With `--buffered-writes`, `serve` prints a line for each connection that is reset.
