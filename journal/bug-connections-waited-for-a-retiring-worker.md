# Connections waited for a retiring worker

Status: fixed. Test: `services::faults::no_connection_waits_for_a_worker_that_retires`.

**How it showed.** In an independent test, a service was scaled to 0 while one client kept its connection. New ones waited 23 to 26 s for their reset, in place of 4 s.

**Cause.** A busy worker stopped accepting, but kept its share of the listener until it ended.

**Fix.** It closes that as soon as no accept is in progress.
