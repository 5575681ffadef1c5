# A dead caller holds up an accept

Status: open

**How it shows.** If a caller's node dies as a worker claims its connection, that accept waits 4.4 s for the node's loss. Other callers wait behind it.

**Cause.** The caller's node grants a connection to the first claim, so the accept must wait for the answer.

**What was tried.** No fix was built. To give the claim up after some silence would reset a connection that a slow caller has been told is made. The cure is a third
step, in which the worker's node has the last word, and there was no time for it.

**Test,** expected to fail: `late::a_caller_that_its_worker_cannot_reach_keeps_no_other_waiting`.
