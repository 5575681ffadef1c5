# A user can stall the move of their own stage

Status: partly fixed

**How it showed.** A user stopped the CRIU that was dumping their stage. The stage stayed `moving`, and an administrator's `move` and `kill` both waited until they were given up, after 45 and 10 s.
A program could also turn the instruction by which its warden makes calls into an endless loop, for which the warden waited.

**Cause.** The tools of a move run as the stage's user, so that they reach nothing that the user could not. So the user may signal them. A move has no deadline, as a large one can take minutes,
and a `kill` waits until it is known which node has the process.

**Fix.** The warden's calls are made with the processor's trap flag set, so any other instruction ends the call at once (`warden/injection.rs`).

**Open.** A tool that is stopped, or that waits for a file system of the user's, still stalls the move. Only that user's stage waits, and with it a drain, as for any stage that cannot move. Killing the tool
with the shell's `kill -9` ends the move. The cure is for `driftline kill` to call a move off, and there was no time to try that.

**Test.** In the crate `stage`, `an_instruction_that_has_turned_into_an_endless_loop_fails_the_call`. Expected to fail: `confinement::an_administrator_can_kill_a_stage_whose_user_stalls_its_move`.

**Cost.** None.
