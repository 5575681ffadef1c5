# Bytes that one sharer took and never used did not reach the others

Status: partly fixed

**How it showed.** A process exited in good order during a read, or closed a shared stream that it had read ahead. No program got those bytes, and the other
readers had a clean end.

**Cause.** A grant that cannot rejoin the queue without breaking its order is set aside, which only `status` showed. Of bytes that a library had taken, the node
knew nothing.

**Fix.** While a grant that was certainly never delivered lies aside, each reader gets one error before its end. A reader that leaves with bytes unused says so, with
`Forfeit`, to the same effect: Python after `fileno()`, `readline` or an interrupted read, Rust after a dropped read or part of a message, and a stage whose
program has left bytes in its kernel pipe. To hand such bytes back
for `recover` was considered and dropped, since it would let a process that can only read put bytes into a stream.

**Still open.** A kernel pipe or socket does not say when its reader wants bytes, so `fileno()` and a stage with `--buffered-writes` must still read ahead. A sharer that
reaches the end while another holds such bytes cannot know that they will never be used, and has a clean end. To hold its end back would let a stalled sharer
stall the others. Nor are they told of bytes that a library holds when its program shuts reading down, since it may yet use them;
`test_a_shutdown_does_not_hide_what_a_sharer_never_used` is expected to fail.

**Tests.** `sharing::a_dropped_grant_is_set_aside_if_a_later_one_was_made`, `endings::bytes_that_a_dropped_read_took_are_not_hidden_behind_a_clean_end`, `fifos::bytes_that_a_sharer_leaves_in_its_kernel_pipe_are_not_hidden_behind_a_clean_end`, and in
`python/tests/test_endings.py` the one on reading ahead. `test_fileno_takes_no_bytes_from_other_sharers` there is expected to fail.

**Cost.** A new call in the local API, and new fields in the protocol. A close waits for a cancelled read to end.
