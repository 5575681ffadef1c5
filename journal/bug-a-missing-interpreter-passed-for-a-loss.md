# A missing interpreter passed for a loss

Status: fixed

**Found by** [a comparison of `exec` with `env`](launchers-and-reruns.md).

**How it showed.** `driftline exec` of a script whose interpreter is missing said that the stage could not start in its directory, and died of `SIGKILL`. `env` gives 127.

**Cause.** `exec` checked only the program's own file. The rest failed on the node, where a stage that cannot start counts as lost.

**Fix.** It follows the chain as the kernel does, through each `#!` to the loader of the program, and gives 127 or 126 before any stage is made.
To have the node give that status was not built: a node that lacks what its caller has is Driftline's failure, and must not pass for the program's.

**Test.** `launchers::a_program_whose_interpreter_cannot_be_run_fails_as_under_env`, which failed before.

**Cost.** `exec` reads the first 4 KiB of each file in that chain. That was not timed.
