# What a twin is given besides memory

**The problem.** A twin replaces CRIU's dump and restore, so whatever it does not carry is lost without a word. The kernel has no list of a process's state.

**The rule.** `crates/twin/src/state` admits only what it knows, and every refusal sends the move to CRIU with its text as the reason.

| | carried | left to CRIU |
| --- | --- | --- |
| Processes | Trees, zombies, groups, sessions, subreapers, limits, directory, umask, `membarrier` | A stopped process, a dead first thread, a group without its leader, unusual sharing by `clone`, a terminal, another root |
| Threads | `XSAVE`, `rseq`, robust list, signal stack, name, death signal, policy | Other ids, capabilities, security label or namespaces than a new stage has, seccomp, AMX, shadow stacks, segments, protection keys |
| Signals and timers | Handlers, queues with their senders, interval and POSIX timers | POSIX timers on processor time, a queue that has overflowed |
| Descriptors | Their sharing, streams, named files, plain devices, pipes, pairs of sockets, locks, `eventfd`, `signalfd`, `timerfd`, `epoll` | Files without a name, `/proc`, FIFOs, `O_ASYNC`, pidfds, an idle `timerfd` |

**Two readings.** A `State` is what only a call can change, and is read again only if the witness has heard one. A `Moment` is read in the last stop.
The target follows the tree of processes in each round, because pages need somewhere to go. It does all else at the end: one script opens every file, and each thread runs one more.
Opening the files early was not tried. It would save one script, and on NFS would open them before the source's flush.

## Wrong guesses and traps

- **`rt_sigreturn` was first counted as harmless.** It puts the signal stack back. `SS_AUTODISARM` changes that with no call at all, and is refused. Both were found by reading.
- **A `timerfd` that is due looks idle** until its interrupt has come. CRIU reads long after the stop, when a short timer has rung, but a twin reads at once. So an idle one is refused.
- **A timer can ring between the readings of timers and of signals.** The queues are read on both sides, until they agree.
- **The twin's clock lags a little,** so it waits for the original's last reading before it sets an interval timer.
- **`setitimer` adds a tick** to a timer on processor time (1.004 s for 1 s). It is taken off again.
- **The twin's own ended children leave a `SIGCHLD`.** Resetting that signal's action drops it.
- **A second stop finds `restart_syscall`.** Rounds make that usual. The warden then took the id of the process's own clock, `0xfffffffa`, for the address of a plain `nanosleep`, which failed with `EFAULT`.
  `deadlines_in_processor_time_are_met_after_a_move` showed it as a short sleep, and lost notes of processor time were suspected first.

## Faults that moves by CRIU had

**Missed periods of a POSIX timer were dropped.** With its signal blocked for 4 s under steady moves, a timer of 10 ms accounted for 25 of 400 periods by CRIU, and for 100 by the first twins.
Only taking the signal tells the count. So `Overruns` takes it, and sets the timer back in both copies. A timer of 1 ms then counted 8,000 of 8,000 periods through 21 moves by twins, and through 14 by CRIU.
A move is refused while such a signal cannot be taken alone. No call sets what `timer_getoverrun` says of a signal that was taken before the move, so that begins anew.

**CRIU empties a pipe that has no reader, and resets its size.** In a first run of 1,832 moves, three of six seeded programs differed in their descriptors, and three moves had gone by CRIU.
Runs by CRIU alone then showed this difference within four moves. A twin carries it. By CRIU it was first refused; the wardens now carry its size and bytes themselves (`carried::a_pipe_without_a_reader_moves_by_criu`).

**CRIU's end looked like the parent's death** if a later thread had used `PR_SET_PDEATHSIG`, as only the first was looked at. One seeded run differed in a single digest, which matched once that signal was added to the pending ones.

## Fewer stops

Each injected call costs two stops, and a script five. The warden's questions about a thread's settings became one script, and it looks at a held thread's rights once in each stop.
For one move of root's `cat`, on both nodes together, calls of `waitid` fell from 98 to 70, and of `ptrace` from 318 to 252.

## Tests

They are in `programs/likeness.rs`. `restless.c` changes mappings, descriptors, signals, timers, threads and children by a seed, and its output must equal that of a run without moves.
CRIU also dumps such a program before and after a move, and every field must be equal but for times, inode numbers of pipes, one flag of accounting, and what the dump itself disturbs. That includes the mappings, which the crate's own tests compare.

In two runs, 24 such programs made 5,745 moves in 830 s, all but one by a twin, and no output differed. Ten more were refused for a pipe without a reader. That was on three busy cores; `RESTLESS_MOVES` makes the test longer.
Twice, under a load average of about 1,200, a program did not move for 25 s or more. The cause was not found, and it did not recur at lower loads.

That comparison missed five ways in which a move changed a program, so `fickle.c` runs beside it. That has a table to which `mremap` joins pages, threads that change memory and end, `execve`, a file that is saved anew,
children that wait to be reaped, timers and repeated waits. For some stretches it has what sends it by CRIU, or what has a move called off. `RESTLESS_SEED` chooses other seeds.

At `9078b33a` it never got ahead, as its loops kept getting [earlier registers](bug-a-wait-got-an-earlier-ones-registers.md). With its counters in memory, 12 seeds made about 75 moves each. The table differed in 10, the threads' work in 12, the file in 1, the children in 12 and the timers in 12.
At `85e00663`, 32 new seeds of the two programs made 6,371 moves, and none differed. `scripts/move-faults` broke no promise there, in 404 cases.

Two needless refusals have tests that are expected to fail, in `carried::`: `a_program_moves_while_a_signal_that_two_timers_share_waits` and `a_pipe_without_a_reader_moves_by_criu`.

## What ordinary programs still sent by CRIU

One run of `scripts/real-programs` listed the reasons. It left out `xz`, `zstd`, `sort` and NumPy. Node.js, also with children, asyncio, bwa, Java and the compilers went by twin already, so `epoll` and `eventfd` were a wrong guess.

| program | moves by CRIU | why | now |
| --- | --- | --- | --- |
| `multiprocessing` | 5 of 5 | Its semaphores are removed files in `$TMPDIR`, which it has mapped. | They cross with the rest of `$TMPDIR`, and keep their inode numbers. |
| `ffmpeg` | 4 of 4 | It locks 16 KiB. | The twin's last script locks them, as no page can be dropped from a locked area. |
| git | 4 of 14 | It writes a pack whose mode is 0444, which the twin could not open for writing. | The warden opens it, if it is a regular file of the user's, who could change that mode anyway. |
| SQLite | 5 of 23 | It held a write lock on a shared file just then. | Unchanged: CRIU moves it only once the lock has gone. |

**A mapping of a file in the stage's own `$TMPDIR`** could not be made in the rounds, since the target's files get their names last. Such an area now waits for the last stop, as a writable shared one did.
The pages that a private one owns wait in the warden, up to 16 MiB. Mapping the unfinished copies early was the other way, but a file can be made after the last round, so the late way is needed in any case.

**A removed file** gets a name outside `$TMPDIR` until the twin has opened it. Passing the twin a descriptor was the first design. It would have had to open that again through `/proc`, and lost `O_NOFOLLOW`.

**`mlockall(MCL_FUTURE)` goes by CRIU.** The witness takes a new anonymous area to have the usual flags, which is false for such a process.

Still by CRIU: shared memory without a file, a `memfd`, a mapped file from `O_TMPFILE`, and removed files outside the stage's own file system, such as those in `/dev/shm` behind `multiprocessing.Value`. So does a pool that is started by `forkserver`, for its socket.

`fickle.c` now maps files both ways, removes and closes them, has a child write to them, and drops and locks their private pages.
Three seeds of a version that did so twice as often made 199 moves by twin and 62 by CRIU, and no output differed.

Afterwards, on three cores at a load of about 400, a pool was frozen for 32 ms at the median of 6 moves, where it had been 284. git took 29 ms in 14 moves, all by twin, and `ffmpeg` 183 ms in 3, where it had been 1,008.

## An independent test of the stage's own files

A seeded Python program mapped files in `$TMPDIR` both ways, and renamed, linked, removed, truncated, punched, locked and `chmod`ed them, with stretches that sent it by CRIU.
Twelve runs made 583 moves by twin and 140 by CRIU, and each gave the output of a run without moves. Four were on nodes without root, which still refuse a mapped file that has been removed.
Pools, git, a removed library, a removed program, a private mapping of 40 MiB and a lowered `RLIMIT_MEMLOCK` matched too. SQLite with mapped files was refused, for its locks.

**`open_as_owner` gave nothing away.** It finds the file with the user's rights and no symbolic links, and raises `CAP_DAC_OVERRIDE` only to open that very inode, if it is the user's.
A file that root had taken over, and one in a directory that root had closed, kept the stage where it was. A root's file or a link that was put at the old path was not opened.

**One difference was found, which CRIU has too.** `ftruncate` drops a private mapping's pages even if they are locked, and they then follow the file again. Locking the area on the target copies them all.
The last section has the fix.

**A wrong guess:** a process's executable is read only in the first stop, so a file that takes its name later seemed able to become the twin's. The inventory notices that, and the move goes by CRIU.

**`fickle.c` twice made no move by twin for 60 s,** on three cores of a machine with a load of 150 to 380. Its new seeds were suspected, but they have the idle `timerfd` for 10 to 17% of their first 600 steps' sleep, where the old ones had it for 13 to 28%.
Side by side, CRIU froze the old program for at most 1.1 s in 40 moves, and the new one for at most 1.1 s in 31. In another run, freezes of 7 to 9 s came to three seeds within the same half minute, and moves by twin were slow then too.
In later gaps of 3 s, samples found the processes waiting for a core, for `synchronize_rcu_expedited` or for the kernel's one lock of cgroups. `--churn` rests for as long as a refused move took, and tells each reason once,
so one slow move makes twice as long a silence. A stall of the machine is therefore the likely cause, but no silence of 60 s was caught.

Two planted bugs, which left out the waiting pages and the locks, each failed `a_twin_has_the_files_that_have_no_name_or_a_forbidding_mode_and_its_locked_memory`. `scripts/move-faults 20` broke no promise in 26 cases.

## A locked private mapping

The difference above is fixed, by both ways of moving. The copy is right until it is locked, so the target lists the pages that the restored area does not own, locks it, and drops those again with `MADV_DONTNEED_LOCKED` (`pages_of_file`).
That takes Linux 5.18. An older target fails the call, and so refuses only a program that has such a page.

| option | outcome |
| --- | --- |
| Lock the area before it gets its access | Not built. By reading, `mprotect` copies the pages of a locked area that becomes writable. |
| Lock it with `MLOCK_ONFAULT` | Not built. The flag shows, and the pages of a later `mremap` would differ. |
| Refuse the move | Not needed. It would have taken the same look at the pages. |

Test: `likeness::a_locked_private_mapping_still_follows_a_file_that_was_cut_short`, with a page that keeps its copy, two that follow the file and one that is written again.
