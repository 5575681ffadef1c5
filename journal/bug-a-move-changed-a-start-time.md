# A move changed a process's start time

Status: fixed, in the end by a mount. The last section has that design; the library's is in `93ff0a8e`.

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

## The second fix: a mount for every program

To refuse the move of a static reader would not have been enough. A lock file that bash writes before a move and a Go program checks after it has no static reader at the time of the move.
So the time has to be kept for all, and only the file system reaches all.

| option | outcome |
| --- | --- |
| inotify on the stage's `/proc` | Not built. A watch is on one directory, and that of a process does not exist before its birth. |
| fanotify on that mount | Not built. It takes root and a group for each stage, and could only refuse. |
| **A FUSE file mounted over `/proc/PID/stat` of each process that arrives** | Chosen. It replaces the library's copies, and its hooks on `lseek`, `pread`, `fseek` and `rewind`. |

The first table's objections were weaker than they looked. The server is a child of the warden, and is started while the program still runs on the source. The last stop pays one lookup and one mount for each process; that cost was not measured.
The warden reads the first thread's file under `task`, which is not covered.

Three things needed care:

- The kernel shows a process's addresses only to a reader that may trace it, and CRIU needs them. So the server reads the real file with the asking thread's ids and capabilities.
- A user namespace may mount a `/proc` only while one is in sight in which nothing is covered. The server's own, uncovered copy is attached for that reason.
- A node that is not root may have no right to `/dev/fuse`. It refuses a stage if the file of one of its processes has been looked up. `openat2` with `RESOLVE_CACHED` tells that without a lookup of its own,
  since each stage has its own `/proc`. The kernel may drop a name from its cache, so the warden of such a node looks once a second and remembers.
  A name that is dropped within that second, or on a source that has FUSE, is missed.

**Tests.** `start_times::so_does_a_static_one` now passes. Three more cover the points above.

## An independent test

Start times held under `--churn`, by twin and by CRIU, for root and an ordinary user: psutil with children that come and go, a JVM, a Go program, `ps`, `top`, 150 children, a reused pid, and an `exec` by a second thread.

**Found and fixed.** After the server was killed, as the kernel may do for memory, each covered file gave `ENOTCONN`. `ps -p` and `pgrep` called a living child dead, and the line gave 0.
The warden now ends the stage when it reaps the server, with 125. A read can still fail in the moment before that. The init does not keep the device open to prevent it, since a move that read such a file would then wait for ever.
Test: `start_times::a_stage_fails_if_the_server_of_those_files_dies`.

**Found and left.** A covered file belongs to root, where the kernel's belongs to the process's user. A descriptor for it that outlives its process gives `ESRCH` only until the pid is given out again, and then the new process's line.

## Other mounts pinned a stage

On a node without FUSE, a `grep` that had moved many times was refused for good, as if it had read its `/proc/PID/stat`. `RESOLVE_CACHED` gives `EAGAIN` for a name that is not cached, but also if any mount on the machine changes during the walk.
Beside three loops of `unshare -m`, 28 of 20,000 lookups of a cached name failed so, up to 10 times in a row. Without them none did. A failed control marked every process as looked up, and a failed lookup could hide one that was.
Each is now tried 64 times. That is a threshold, but the kernel gives no way to tell the two cases apart. The refusal itself was not reproduced, in 24 runs.

## The covered file's attributes

Both things that the independent test left had one cause: the server knew a process only by its pid. It now opens the process's directory in its bare `/proc` when the warden covers the file, and reads and answers `stat` and `access` through that.
The kernel ties such a descriptor to the process and not to its number. The attributes are not cached, since the owner follows `setuid` and `PR_SET_DUMPABLE`. To compare start times instead would have spared a descriptor for each process, but they count only in hundredths of a second.

The file's device and its `statfs` are still those of FUSE, which no server can choose. Tests: `start_times::that_file_has_the_owner_and_the_permissions_of_the_kernels`, against the uncovered `statm` beside it, and `a_descriptor_for_it_never_shows_a_later_process_with_that_pid`.
