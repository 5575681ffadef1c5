# A user who held a pipe's lock aborted the node

Status: fixed

**How it showed.** A process slept in `splice` with the lock of a stage's output pipe, and its user asked for a move. The watchdog aborted the node.

**Cause.** To finish a write that the move had cut short, the loop waited for the pipe's thread, which waited for the lock.

**Fix.** The rest of the write is queued, and the warden hears that it is mended when the pipe's thread has emptied the pipe. If that takes too long, only that move is refused.

**Test.** `a_move_that_waits_for_a_pipes_lock_holds_up_nobody_else`.

**Cost.** None.
