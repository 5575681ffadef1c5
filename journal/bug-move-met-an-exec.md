# A move that met an `execve` in a threaded program hung it or killed it

Status: fixed

**How it showed.** A program in which a thread other than the first calls `execve` was moved again and again. Within a hundred moves it either hung for ever together with its warden, or was killed with "something made it run in the middle of a move". Both came with holding programs by `ptrace`.

**Cause.** `execve` waits until the tracer has reaped the threads that it has killed, while the warden's `PTRACE_SEIZE` of the next thread waited for that `execve`. And the thread that calls it takes over the first thread's id, so the warden took a running program for the thread that it held. By reading, it could then have written what was left of a sleep into a set-user-ID program's memory, or given that program the old registers.

**Fix.** While the warden attaches, a signal handler reaps (`warden/reaper.rs`). A thread counts as held only while the kernel accepts requests for it, what was known under a taken-over id is dropped, and memory is written by `ptrace` and not through `/proc`. The first attempt still hung, as it forgot threads that were killed while held.

**Test.** `signals::a_thread_that_begins_another_program_as_a_move_begins_does_not_hang_its_stage`, and `signals::a_program_whose_last_thread_keeps_beginning_it_anew_moves_unharmed`, which without the fix fails in about one run of three.

**Cost.** A few more system calls for each thread in a move.
