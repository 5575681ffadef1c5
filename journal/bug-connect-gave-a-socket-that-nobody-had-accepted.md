# `connect` gave a socket that nobody had accepted

Status: fixed

**How it showed.** The checker found it in a sweep, at seed 90220469.

**Cause.** A connection that has been granted waits until the sharer's node answers, or is lost. In both cases the call returned the socket. But a sharer that is cut off takes its claim back, and accepts another caller.

**Fix.** If that node is lost before its answer, the call fails as unknown. A refusal would be false where the sharer had accepted. If it has already saved bytes for the caller, the call still returns the socket, so that they are read.

**Cost.** Such a caller gets its error from `connect`, and no longer from its first read or write.

**Tests.** `late::a_caller_gets_no_socket_that_nobody_has_accepted`, and the one after it.
