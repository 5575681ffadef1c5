# A new sharer overtook earlier writes

Status: partly fixed. Tests: `a_new_sharer_writes_behind_what_was_written_ahead` and `a_duplicate_can_read_the_echo_that_writes_ahead_wait_for`, in Rust and in Python.

**How it showed.** In an independent test of the libraries, a program wrote a head ahead to a late reader, and passed the stream. The worker's body landed inside the head.

**Cause.** A new reference has a window of its own, and only `spawn` waited for the writes in flight.

**Fix.** A pass, and a duplicate's writes, wait for the writes that have returned. They do not wait for a write that another thread still awaits.

**A wrong guess.** At first the making of the duplicate waited. An independent test found that this deadlocks if the duplicate is to read the answer for which the writes wait.

**What remains.** A pass still deadlocks in that way if it has no timeout: `test_so_can_whoever_the_stream_is_passed_to` is expected to fail. The library cannot hold back another process's writes.
The stream's holder would have to decline them until it has a given write of the sender's, which needs a new field in every seat. To refuse the pass instead would fail programs whose reader is only slow.

**Two more regressions of the same commit** were found by an independent test, and repaired. A large `SO_SNDBUF` on Python's `fileno()` made a frame for which the node dropped the process; writes from it are now bounded, which `test_a_descriptor_may_hold_more_than_one_write_can` shows.
And a move made a step's temporary umask or directory permanent.
