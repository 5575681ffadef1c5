# Stages lost each other's temporary files

Status: partly fixed

**How it showed.** With `T := $(shell mktemp)`, two lines of a recipe appended to `$(T)`, and the second saw only its own line. The status was 0.

**Cause.** Each stage had a `$TMPDIR` of its own, and all had the same path.

**Options.**

- *Never give a stage its own.* Where `/tmp` is each machine's own, no `sort` or compiler could move any more. And a line that says `rm -r $TMPDIR/*`, as the guide allowed, would meet an unset variable.
- *Copy what is left to the caller at the end.* That does nothing for two lines that run at once, or for a file that the caller has made.
- *Choose for each stage.* Chosen.

**Fix.** The caller's directory is used wherever that costs nothing, which is for every recipe if it is shared. A line that names a temporary file of the caller's, in a directory that is not shared,
is refused by every other node, and so starts and stays on the caller's. That needed no new message: a process whose placement is refused has always started beside its parent.
Each own `$TMPDIR` now has another name. So a path that escapes from one is missing everywhere else, and `run` refuses a line that has such a path, with the reason.

**Fixed names in scripts.** At first the choice went by the line alone, so `sh script` missed the caller's `${TMPDIR:-/tmp}/name` in silence.

- *Give a stage its own directory only if its line asks.* Where `/tmp` is each machine's own, every unknown program would stay on its caller's node. And a script that counts on the documented directory
  would run its `rm -r $TMPDIR/*` on `/` or on `/tmp`. Not built.
- *Serve the directory through FUSE or an overlay,* which would see each lookup. Its files could not keep their inode numbers through a move. Not built.
- *Read the scripts too, and check the choice while the stage runs.* Chosen. The preloaded library logs the names that are tried in the stage's own directory, and the warden lists what is left there.
  The line fails if the caller has such a name, or if a file is left that was not made as `mkstemp` does. A long script that also makes random names, as `libtool` does, is not kept on the caller's node, since that would be every recipe of many builds.

If the caller has set `TMPDIR`, a line or script that says `$TMPDIR` now means that directory. Before, it got its own for a file that did not exist yet, and lost what it wrote.
That made `rm -r $TMPDIR/*`, which the guide had allowed, delete the caller's files. So a text that empties the directory keeps its own, and the caller's files stay even where they were meant.
The check of names also failed `pytest`, for its `pytest-of-USER`. No call tells that from a result, so a short list of such names is exempt.

**Seeing every lookup.** That check missed a failed lookup by a program without the library, and a name that exists only for a while, such as a lock.
And a wrong guess of the pattern for `rm` deleted the caller's files.

- *The caller's directory unless the line asks.* It needs no sight. But only a list of harmless programs could then let a stage leave its caller's node.
- *Links to the caller's files, as traps.* They show in a listing, an `lstat` leaves no trace on one, and a name that is made later has none.
- *The seccomp filter.* It cannot read a path, so every `stat` anywhere would pay a round trip. And a signal can interrupt a call that waits to be heard, so `[ -e f ]` could be false.
- *An overlay on the tmpfs, whose lower layer is an empty directory on FUSE.* Chosen. We had been wrong about inode numbers: with `xino` the files keep those of the tmpfs.
  The overlay asks the lower layer once for each new name at the top, and again before it removes one. The library's log of names is gone.

`run` compares those names with the caller's directory, which it watches with inotify, and with a log in `/dev/shm` that all commands of its machine share.
Without inotify it goes by the directory's time, and fails if in doubt. What a stage leaves is packed and put in the caller's directory.
A bare `$TMPDIR` is the stage's own again unless the caller's is shared, as in the release, so the pattern for `rm` is gone too.
The search of scripts stays as a hint: the caller's directory gives a shell's result, and the stage's own gives that or a failure.

What did not work:

- Telling a leaked `mktemp` from a result by the call that made it. `mkdir -m 700 app-1000` is the same call, and its data was dropped in silence. Hence the handing over.
- Making a moved stage's files through the overlay. With 65,536 of them the move's connection ended first, so they are made in the tmpfs below, unless one is a socket.
- The directory's own inode number has the top bit set, which broke the order of the library's notes.

**Cost.** Sixty small compilations under `make -j8`, with a development build on two cores of a busy machine, five times each and in turn: 2.77 to 3.23 s with the caller's directory and no inotify,
2.82 to 3.06 s with inotify, and 2.70 to 2.91 s with an overlay too. A line that leaks over 1 MiB now fails, and so does a job that leaks anything.
A 32-bit program without large-file support cannot `stat` that directory itself, and before Linux 6.10 an overlay has no `O_TMPFILE`. Both are known from the kernel's rules, and were not run.

**What no sight can decide.**

- *A cache.* A tool that keeps one under a fixed name makes the same calls as one that keeps a counter there. Once the caller has that name, the line fails until it asks for the caller's directory.
  Only a file system that all nodes share gives both their answers. Four exact names, of pytest, Jest and Node.js, stay exempt.
- *A line that says `$TMPDIR` though its caller has none.* It means nothing to a shell, and the guide has always let it fill, list, empty and abandon that directory.
  A program that it starts shares the directory, and its files look the same. So only a name that is sought and never made is held against the caller's.
- *A process that outlives `run`.* It keeps the stage's directory, and no status is left to fail. To fail its calls would break every such process that spills.

**Detached jobs.** A job has no caller to watch the directory. It was judged by what that held at its start, and so missed a name or a lock that was made later. Only the last two of these were built.

- *Always the caller's directory.* Unless that is shared, every stage would stay on the machine that a job is meant to outlive.
- *Leave a watcher on the caller's machine.* While that is cut off the job must fail or miss names, so its status would depend on whether a laptop stayed open.
- *Tell a random name by the call that makes it.* `mkdir -m 700 lock` is the call of `mkdtemp`, and `mkdir lock` that of Rust's `tempdir`.
- *Allow only the names of ten known templates,* such as `sortXXXXXX`. That is 2592cb60. It failed every job that used Python's `tempfile` or a template of its own, which was worse than the fault.
- *Allow a name that the stage makes and removes itself, unless it cannot be random.* Chosen. A job fails for a listing, for a name that it only looks for, for a short name, and for one such as `backup.lock`.

**Files of a process that still runs.** `seq 2000000 | tee >(sort -r >sorted) | wc -l` gave 125, since `sort` still had its temporary file when `tee` exited.

- *Overlook the files while any process runs, or those that are open.* A daemon's log would be lost in silence. Not built.
- *Wait for the last process.* A daemon would keep `run` from returning. Not built.
- *Wait only where the line would fail, for 10 seconds at most, and then look again.* Chosen. A slower `sort` still gives 125. So does one whose stage's first process has failed,
  since the node must hear of a failure before it ends the outputs. A job still fails if the files are under 1 MiB, as nothing waits for those.

The limit of 1 MiB is on the archive, with its headers, so 5,000 empty files exceed it.

**Open.** Six random characters can spell any word, so a lock called `backup` looks like the work of `mkdtemp`. A job that makes and removes such a name misses one that its caller makes later.
The name is still compared with the caller's at the start, and with the other stages'.

**Test.** In `crates/cli/tests/programs`: `temporary::`, `jobs::a_job_fails_for_a_name_or_a_lock_that_its_caller_makes_later`, `idioms.txt`, `habits::a_fixed_name_that_ends_up_in_a_stages_own_directory_fails_the_line` and the test after it,
`files::a_line_that_may_have_meant_the_callers_tmpdir_fails_and_harms_nothing` and `files::a_line_that_names_a_temporary_file_of_its_callers_stays_with_that`.
