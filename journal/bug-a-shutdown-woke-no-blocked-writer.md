# A shutdown woke no blocked writer

Status: fixed. Tests: `test_a_shutdown_wakes_the_threads_that_are_blocked_in_writes`, and `blocking::a_half_close_wakes_a_blocked_writer`.

**How it showed.** In an independent test of the libraries, one Python thread was blocked in `sendall` and another called `shutdown`. Both hung, where a kernel's socket gives `EPIPE`. Rust's `half_close` had the same fault.

**Cause.** The shutdown waited its turn behind the blocked write.

**Fix.** Both libraries first cancel the writes that callers wait for, which fail whole with `EPIPE`. Writes ahead have returned and must be delivered, so a shutdown still waits for those, and for tokio's `send`, which is one.

**Cost.** None known.
