# A test missed the twin that it was to kill

Status: fixed

**Found by** the full checks at `b3a6cd23`. In `ways::a_program_runs_while_its_twin_is_built_and_moves_by_criu_if_that_dies` the move ended before the test had found the twin.
With ten runs at once on four cores, 2 of 20 came too late for a move that had gone through.

**Cause.** The test searched all the machine's processes, which on crowded cores can take longer than the move.

**Fix.** It searches only its own nodes' descendants. Its workload and assertions are the same, and 20 of 20 such runs pass. That was still a race, with more slack.
So the network is now slow until the twin has been killed, and the copy would need over two minutes. The program and the assertions are unchanged.

**The other failure of those checks** was of `security::stalls::a_move_that_waits_for_a_pipes_lock_holds_up_nobody_else`. They had been started with `PYTHONPATH` set to the temporary directory, so its program listed a directory that kept changing,
and the move was refused for that. The refusal repeats with that variable, and not without it.
