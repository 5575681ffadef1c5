# A buffered worker's exit aborted its node

Status: fixed. Test: `serve::unread::an_exit_in_the_middle_of_an_upload_leaves_the_node_running`, which failed in one of two runs without the fix.

**Found by** the rerun of the script for [a move that hid unread bytes](bug-a-move-can-hide-a-workers-unread-bytes.md). In 4 of 7 runs of one variant its clients were refused, while it still counted no clean end.

**How it showed.** A daemon panicked with "cannot advance past `remaining`". It takes only a worker with `--buffered-writes` that exits with bytes of its request unread.

**Cause.** The exit forfeits the input, which empties the node's buffer. A thread of its own writes that buffer to the pipe. If the exit was heard before that thread's outcome, the count of written bytes was then taken from an empty buffer.

**Fix.** The outcome of a write to a forfeited input is ignored. No other path empties the buffer while the thread is busy. The bug was never released.

**Cost.** None.
