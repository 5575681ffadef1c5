# A move changed a process's start time

Status: fixed for the programs that the preloaded library reaches

**Found by** an independent test of real programs under moves.

**How it showed.** A Java program gave its child 4 s and then called `destroyForcibly`. After a move that did nothing and said nothing, and the child wrote its result.

**Cause.** A pid alone does not name a process, so Java, psutil and many lock files add its start time from `/proc/PID/stat`. A restored process has started at the move. The manual listed that as harmless.

| option | outcome |
| --- | --- |
| Set it | No call can. A time namespace shifts all start times by one offset, and the program's clock with them. |
| Refuse the move of a stage that has read that file | Not built. By reading, every JVM that starts a process reads it, as do `ps` and Node.js for its memory. |
| Cover the file by a mount | Not built. Its other fields change all the time, so it would take a FUSE server for each moved stage, and the warden reads those files itself. |
| Correct the bytes in `read` | Not built. The C library's streams do not call it through the loader, and every program's reads would pay. |
| **The library gives a corrected copy at `open`** | Chosen. It is a `memfd`, made anew when the program reads again from its start. |

A move is refused while a process has the kernel's own file open. That closes the gap between an `open` and its `read`, in which a JVM would have noted a false time.

The warden cannot work out what a program has read. The kernel adds the offset of the reader's time namespace before it rounds to hundredths, and the warden is not in that namespace. So a child of the warden reads the times
of processes that were born since the last move. That is one `fork` in such a move; its cost was not measured.

**Tests.** `start_times::`, where what the program read before the move is the oracle. All 14 jobs of `scripts/real-programs` still passed and moved, the JVM among them, with a debug build on four crowded cores.

**Open.** A static or Go program, or one under `env -i`, reads the new time, and its move is not refused: `start_times::so_does_a_static_one` is expected to fail. A seccomp filter cannot see a path, so it would have to report every `open`.
A fanotify mark on `/proc` takes root and one more group for each stage, and does not tell whether a reader that has ended had the library. A thread's own start time, under `task`, is not kept.

**An independent test** found `ps -o lstart` and Java's `destroyForcibly` right under `--churn`. It found no sound way to refuse the move of a static reader either.
The times of the file's inode tell that it was looked up, but not by whom, and the kernel may drop that inode at any time. That was not built.
