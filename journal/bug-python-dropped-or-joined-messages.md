# Python dropped an empty message, and joined others

Status: partly fixed. Tests: `test_sendall_sends_an_empty_message` and `test_a_read_that_runs_out_of_time_joins_no_messages`.

**How it showed.** In an independent test of the libraries, `sendall(b"")` sent nothing. And after a `read` had run out of time, `receive` gave two messages as one.

**Cause.** `sendall` was a loop over the bytes, and the unread bytes had no bounds.

**Fix.** `sendall` sends an empty message, and the buffer marks the end of each. Ends that were passed with bytes which `read` or `readline` has fetched are still closed, as by any read that has no room for them, even if that read then runs out of time. No fix of that has been tried: `test_nor_does_it_close_the_ends_that_came_with_them` is expected to fail.
