# A program on tokio that awaited a call outside its `select!` stood still for 10 s in a move

Status: fixed

**Cause.** No call completes while the node waits for the state, and the task that was to hand it over waited for a call.

**Fix.** The library knows which task answers moves. If that task waits in a call with no future of `move_requested` alive, the move is refused at once, with that reason.

**Test.** `moves::on_tokio_a_call_outside_the_select_does_not_wait_for_a_move`.

**Cost.** None. A task that waits for another task, which waits in a call, still holds a move up for the node's 10 s.
