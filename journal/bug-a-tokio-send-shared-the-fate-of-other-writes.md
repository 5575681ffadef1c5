# On tokio, a refused `send` could never be made again, and a saved one could fail

Status: fixed

**How it showed.** After one `send` was refused with `ArbiterUnavailable`, which says to try again, every later one was too, and the stream ended as a loss. And a `send` that had been saved returned
the error of another task's later write, which says that it had no effect. Found by reading the code, and shown on real nodes by the tests.

**Cause.** `send` was a write ahead and a flush. The failure of a write ahead is final, and a flush reports that of any write.

**Fix.** Writes ahead are counted, and a `send` waits for its own. If that is the only one to have been refused, its caller knows of the gap, and the stream goes on. If others were refused with it, the failure is still final.

**Tests.** `endings::a_send_that_was_refused_can_be_made_again` and `endings::a_send_that_was_saved_does_not_fail_with_a_later_write`.

**Cost.** The saved state of a movable Rust program has two more numbers for each descriptor.
