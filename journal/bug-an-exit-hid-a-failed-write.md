# An exit hid a write that had failed

Status: fixed

**How it showed.** In an independent test of the libraries, a Rust program wrote ahead to a reader that had closed, waited 200 ms, and got `Ok` from `exit`.

**Cause.** `exit` flushed only descriptors with writes still in flight.

**Fix.** It also reports a failure that no call has reported yet.

**Test.** `endings::an_exit_reports_a_write_ahead_that_has_failed_before_it`.
