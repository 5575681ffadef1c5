# A write that waited behind others ignored its timeout

Status: fixed

**How it showed.** A tester of the clients found it on real nodes. After `write_ahead`, or writes through Python's `fileno()`, to a reader that did not read, a `send` with a timeout of 0.5 s or of zero
waited for ever, in both libraries. Four Python threads with a timeout of 1 s gave up after 1, 2, 3 and 4 s.

**Cause.** Only the node kept the time, from when it got the write. The libraries hold a write back until those before it are saved.

**Fix.** A write that is held back has the node wake it when its time is up, which also works across a move. If its turn comes first, it has what is left.

**Tests.** `blocking::a_write_runs_out_of_time_behind_writes_ahead`, and Python's test of the same name. Both hang or fail without the fix.

**Cost.** One more call for such a write. One that does not block now gets `WouldBlock` while an earlier write is unsaved, even if that would have taken only a round trip.
