# A program waited for processes that were not its own

Status: fixed for `run` and make

**Found by** an independent test of `run` and make.

**How it showed.** A Perl program started a server through a shell, forked workers, and called `wait` until it had no children. That never ended. A server that it had killed stayed a zombie, so `kill(pid, 0)` still found it.

**Cause.** A move carries one tree of processes, so a stage's first process adopted orphans. That was bash, which then turned into the line's last command.

**Fix.** A small process in front of the shell adopts them. It is the preloaded library, run as a program, so it moves along and needs no C library.
It exits a moment after the program does, so the warden vouches for an output that the program has closed by ending only once the status is known.

| option | outcome |
| --- | --- |
| Let the warden adopt them | Not built. No stage with an orphan could move. |
| Stop adopting when the shell turns into another program | Not built. It keeps the orphans from before that, and such a program could not move. |
| Keep bash in front | Not built. It would die of a signal that the program handles, and print its own messages. |

At first the adopter had no instruction that jumps to itself. So it had no guard, and died with a CRIU that was killed.

A service's worker still adopts its orphans, as a container's first process does.

**Test.** `callers::a_program_has_only_its_own_children`, which fails at 9078b33a. The tests that find a warden as a program's parent now look one step further.

**Cost.** One more process in each stage, to start and to move.

**A regression.** An orphan in a session of the first process's own making kept its stage from moving, since its parent was now in another session, and a session can only be inherited.
A twin now gets such an orphan as the original did: a process of that session forks it, and ends. If the session has lost its leader, that process founds it, so a daemon that has forked twice moves again and again too.
Test: `callers::a_stage_moves_with_an_orphan_in_a_session_of_its_own`.
