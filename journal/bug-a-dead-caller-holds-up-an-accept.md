# A dead caller held up an accept

Status: fixed

**How it showed.** If a caller's node died as a worker claimed its connection, that accept waited 4.4 s for the node's loss. Other callers waited behind it.

**Cause.** The caller was told that it was connected when its node granted the claim. To give the claim up would have reset that connection, so the accept had to wait for the answer.

**Fix.** The worker's node has the last word. `connect` returns only when that node has answered the socket's first attach, which it does once it has the grant. Until the grant comes it may take its claim back, and does so
when it suspects the caller's node. The accept then serves another caller, and the first goes back to the backlog if it lives.

**Tests.** `late::a_caller_that_its_worker_cannot_reach_keeps_no_other_waiting` and `late::a_caller_whose_claim_was_taken_back_gets_the_next_accept`.

**Cost.** Two new messages, and one round trip more for a `connect` to another node. If the worker's node fails within that round trip, the `connect` waits for its loss, also past a timeout, and returns a socket that is lost.
Before, it returned that socket at once, and the first read waited.
