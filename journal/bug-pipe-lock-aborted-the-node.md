# A user who held a pipe's lock aborted the node

Status: fixed

**How it showed.** A process slept in `splice` with the lock of a stage's output pipe, and its user asked for a move. The watchdog aborted the node.

**Cause.** To finish a write that the move had cut short, the loop waited for the pipe's thread, which waited for the lock.

**Fix.** The node no longer takes the rest of such a write: the thread finishes it by itself when it goes on. A pipe's lock can now delay only that stage's move. That move still kept the program held for as long as the lock was, so a child of the warden now copies the pipes, and the move is refused after 15 s.

**Test.** `a_move_that_waits_for_a_pipes_lock_holds_up_nobody_else`, and `moves::a_pipe_that_stays_locked_refuses_the_move_and_the_program_goes_on`.

**Cost.** One `fork` for each move.
