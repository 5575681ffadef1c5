# A user can stall the move of their own stage

Status: fixed

**How it showed.** A user stopped the CRIU that was dumping their stage. The stage stayed `moving`, and an administrator's `move` and `kill` both waited until they were given up, after 45 and 10 s.
A program could also turn the instruction by which its warden makes calls into an endless loop, for which the warden waited.

**Cause.** The tools of a move run as the stage's user, so that they reach nothing that the user could not. So the user may signal them. A move has no deadline, as a large one can take minutes,
and a `kill` waited until it was known which node had the process. A drain asked for 16 moves at a time, so with 16 such stages a user kept
everybody else's on the node for the five minutes after which a move is given up.

**Fix.** The warden's calls are made with the processor's trap flag set, so any other instruction ends the call at once (`warden/injection.rs`).

A `kill` or a `kill --from` now calls the move off (`Input::CallOff`), and the process dies as soon as it is thawed. Only a sealed move is still waited for, and by then no tool runs. The first kill is
never refused for lack of room, since the user could fill that. A drain gives its next move to the user who has the fewest under way, and one to each who has none.

The user's own stage still waits, and a drain names it no sooner than its move fails. Continuing the tool would gain nothing: a user can keep a stage from moving in a dozen other ways, as by opening a socket.

**Test.** In `confinement::`: `an_administrator_can_kill_a_stage_whose_user_stalls_its_move` and `a_user_who_stalls_their_moves_keeps_no_other_users_stage_on_a_draining_node`.
In the crate `stage`, `an_instruction_that_has_turned_into_an_endless_loop_fails_the_call`.

**Cost.** A drain can have one move under way for each user, beyond its 16.
