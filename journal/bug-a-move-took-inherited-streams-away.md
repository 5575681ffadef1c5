# A move took inherited streams away, and a step with a child never moved

Status: fixed

Both were found by an independent test of the libraries, in Python, and by reading in Rust.

**Inherited streams.** A movable program that called `inherited()` in a step, after a move, got nothing. Its exit then closed those streams cleanly, with no output.
The target took a program that had started for one that had fetched them. The state now says how many were left when the step began.

**A step with a child.** Every move of a step that had called `spawn` was refused, as if the step had made other calls. The call carries the environment, of which the target sets two variables anew, and Python gave it in the order of the process.
The libraries now leave those two out, since the child's node sets them anyway, and sort the rest.

**Test.** `a_step_that_has_started_a_child_moves_and_still_gets_what_it_has_inherited`, in `moves::` and in `python::`.
