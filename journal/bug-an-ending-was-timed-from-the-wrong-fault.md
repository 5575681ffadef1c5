# An ending was timed from a fault that had nothing to do with it

Status: fixed

**How it showed.** In one run of about thirty, `crashes_during_handoffs_on_a_slow_network` reported an error after 5.53 s. The read had ended 44 ms after its last writer began to close, with `WriterLost` for a writer that had crashed earlier.

**Cause.** The report times an error from when the last peer was surely gone. That writer's close returned 7 ms after the read, so no time was sure, and the report took the latest crash near the stream.

**Fix.** If every other writer had died by then, such a read is timed from the start of the last close. No rule of the checker has changed, and a wait for the loss is timed from the crash as before.

**Test.** `facts::an_ending_is_timed_from_the_last_writers_close_though_that_returns_later`.
