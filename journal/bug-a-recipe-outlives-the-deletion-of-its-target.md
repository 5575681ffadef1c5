# Make took a stale or half-made target for up to date

Status: partly fixed

## After an interrupt

**How it showed.** A recipe that appended to its target made it again after Ctrl-C, in 3 runs of 4 while make's node was drained, and the next `make` called the fragment up to date.

**Cause.** Make deletes its targets first, once, and waits for its children afterwards. The signal takes time to reach the recipe. An earlier fix only shortened that time.

**Options.** Make does not tell its shell the target's name.

- *`SHELL='driftline sh --target=$@'`* is exact, but nobody would have it by default.
- *Ask `make -n`.* That runs `$(shell)` and remakes makefiles.
- *Watch what the recipe writes.* Fanotify's modes that report names do not work on NFS in Linux 6.1. The other holds each file open while its event is queued, and NFS then cannot remove the directory.
- *Search the tree for new files.* That cannot tell a recipe's file from an editor's.
- *Take the files that the recipe names or has open.* Built first, and replaced: see below.

**First fix.** `driftline sh` first stops the recipe. Of the files that the line or a script in it names, or that it has open for writing, it takes those that were written since the interrupt. A new one is renamed, and an older one
is backdated. Only then does the recipe get the signal, so what its handlers write is left alone. Nothing is deleted, since `gzip` or `sed -i` may have made the only copy just then.

The kernel does not say when a signal was sent, and a starved process learns of it late. So the command notes every 50 ms that none has come, and counts from the last such note.

**That look back harmed sources.** A source that was saved up to 60 ms before the interrupt was renamed or dated 1970, and make then took what depends on it for up to date. A tool that restarts a build at each save would do just that.
To look back only for the files after `>` or `-o` still took a source that was saved during a pause, and missed a target whose name the recipe worked out.

**Fix.** The stage reports what it writes, twice a second and when it stops, leaves or exits (`warden/activity.rs`). Only those files are judged. At first they came from the first three of these sources:

| source | misses |
| --- | --- |
| fanotify, by names | NFS, and nodes that are not root. |
| The preloaded library | Static programs, Go's, and a cleared environment. |
| The files that are open for writing | What is closed again. |
| fanotify, by descriptors (not built) | Links, renames, and nodes that are not root. Its queue keeps NFS from removing a directory, and its synchronous form has no names either. |
| A seccomp filter that reports | Writes through a descriptor. It was ruled out while a program with a filter could not move. |

Together those missed what a static program creates and closes on NFS. The node's own filter now moves with a stage, so it has replaced the first two (`warden/file_calls.rs`). Each call waits until the warden has noted its path.
The filter also hears the calls after which it could miss a write: `io_uring_setup`, a change of mounts or root, and the start of a 32-bit program. An interrupt of such a recipe says that its target must be removed.

**The filter's price is `EINTR`.** The kernel lets a handler interrupt a call that the listener has yet to receive, and the listener never learns of it. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after that.
The preloaded library therefore repeats those calls. Under a timer of 200 µs without `SA_RESTART`, a program makes 8,000 of them with the library, and fails when it is linked statically.
`SECCOMP_RET_TRACE` cannot be interrupted, but takes a permanent tracer, which shuts out debuggers and LeakSanitizer. It was not built.
Every stage has the filter for `socket`, `bind` and `connect`, since without it [each move would search the whole machine](unix-servers.md) for passed files. So the library repeats those too, and `mkstemp` and `tmpfile`.
A `connect` is repeated without waiting, and keeps its `EINTR` if it would have waited, as programs use alarms for timeouts.

**A lost recipe** was judged at once, though it could write for 5 s more, and only by the files that it had reported since the interrupt. It is now judged after that wait, by every file that it has ever reported.
That still missed a file that it first wrote after its last report. A warning was tried first, but the next make took the fragment all the same. A search of the tree would backdate whatever an editor had saved in those 10 s.
So the first change of each name now waits until the caller's node has saved it (`warden/announcements.rs`). That costs a round trip for each file, and a recipe stands still at a new name while that node is paused.
A move completes no report, so it has the waiting calls begin again afterwards. Tests in which a recipe first writes a file after the interrupt now pause make's shell, and not its node.

**Where writes may have gone unheard,** the caller searches its tree for what changed between the interrupt and the stop. That moment is short, and each such file is named.

To rename all new files, as before, would now break a repository: an interrupted `git commit` would keep its reference and lose its objects. So if an old file has changed too, a new one is only backdated,
unless the recipe names it or make has deleted it once. A test of that failed at first because the names were sought in the recipe's files as they were after the interrupt, and the changed index was among them.

**Cost.** With the first three sources, creating 20,000 empty files took 0.98 to 1.08 s in a recipe, and 0.67 to 0.78 s under `run`, which follows no writes. A line `true` took 45 to 54 ms, against 44 to 52. Those are three runs each, of a debug build on three busy cores.
The filter was timed against those in alternating runs, on three much busier cores:

| debug build, `make -j4` | before | with the filter |
| --- | --- | --- |
| 150 small C files | 6.1, 6.5, 5.3 s | 6.2, 6.1, 5.3 s |
| One recipe that creates 20,000 empty files | 2.8, 3.1, 1.5 s | 5.7, 3.6, 3.5 s |

**A hang that was not ours.** With ten tests on three cores, the recipe `while :; do echo line >>out; sleep 0.02; done` outlived its interrupt in 8 runs of 138. The first guesses were a race between `fork` and `exec`, and our stop.
But bash 5.2 takes an interrupt for handled if its child then exits normally, as one does that had begun to exit. Without Driftline, on the same cores, it survived 63 of 500 plain interrupts, 71 of 500 that came during a stop,
and none of those 1,000 with a trap. So the test's recipe now has a trap.

## Sources were dated 1970

**How it showed.** By reading, and then in tests. A source was backdated if the recipe rewrote it between the interrupt and the stop, or an editor saved it while the recipe had it open or its writes went unheard.
A new target without prerequisites stayed up to date beside an old file that had changed, and so did an unheard one outside the working directory.

**Cause.** All four are one: each written file was treated as the target, as only make knows which is.

| option | outcome |
| --- | --- |
| Have each first change wait for the word of make's shell that no interrupt has come | Not built. The interrupt can come between that word and the write, and in `sed -i *.c` it nearly always does. |
| Touch each old file before that word, so that make deletes it if it is the target | Not built. It changes the times of files that are opened and never written, with no interrupt. |
| Keep a copy of each old file, and undo the change | Not built. It copies every old target and database in every build. |
| **Ask make** | Chosen. What had ruled it out, `$(shell)` and the remaking of makefiles, can be confined. |

**Fix.** Unless all the files are new, `run/targets.rs` repeats make's own command as a dry run that makes everything, with a `SHELL` that prints `$@` before each line and is `true` for recipes. It has namespaces in which every
mount is read-only and there is no network. The targets whose recipes have this very line are invalidated, and all other files are left alone. If no recipe has it, as with `$?` or a `$(shell)` in the line, any line that shares a word with it counts. Phony and precious targets never do.
The search of the tree is gone. Without an answer, an old file that the line names gets back the time that it had, and nothing is dated 1970.

**Tests.** In `interrupts`: `so_is_one_that_the_recipe_itself_rewrites_meanwhile` and the six after it.

**Cost.** One dry run for each interrupted recipe that is in doubt, and nothing otherwise. A `$(shell)` command can still reach a server through a Unix socket.

**A regression.** An independent test of that fix kept a fragment in 34 of 36 interrupts, where the dry run never came to the rule: it had stopped at `$(file)` or `$(error)`, or the fragment hid its own rule from `$(wildcard)`.
Other rules that shared a word were then taken for the answer. Such a match now counts only if the dry run has succeeded, and names a file that the recipe has written. The other targets of a group are read from make's data base. So is whether a target is precious: to match the patterns of `.PRECIOUS` kept fragments of explicit rules, as a second test found. Test: `a_new_target_is_set_aside_if_the_dry_run_shows_only_other_rules`.
A third found that a phony `out:dev` made `out` count as phony, as a name was cut at its first colon. Test: `so_is_one_whose_name_is_that_of_a_phony_target_up_to_a_colon`.

**A third beginning.** The same test found an older fault. A shell with a trap finishes the command in which it was stopped, and so made its target once more. A target that make has deleted is now looked at again when the recipe has exited.
Test: `so_is_one_that_a_shell_with_a_trap_begins_a_third_time`.
It could also write an old target after that had been backdated, as it did in 3 of 8 interrupts. That too is now repeated at the exit. Test: `so_it_is_after_a_shell_with_a_trap_has_written_it_once_more`.

## When a paused node wakes

**How it showed.** A recipe's daemon was stopped for 13 s. Make was told of the loss and deleted the target, and the recipe wrote on.

**Fix.** A program runs on a lease of 3.5 s, which its node renews twice a second. When that ends the warden holds it. It goes on only once a report has been saved at the client, which shows that it was not given up.
It was first stopped by `SIGSTOP`. A parent heard of that, on which `script` stopped itself for good, and the warden's `SIGCONT` undid a Ctrl-Z. To hold the user's signals back cured only the second, and is in `6d582723`.
Now it is held by `ptrace`, as for a move, but without waiting for the threads that sleep in FUSE. Only a process that a debugger traces still gets the signal.

## On NFS

**How it showed.** With default options, make's machine kept the old time of a file that a recipe had rewritten, and left what depended on it stale.

**Options.** To require `actimeo=0` would slow every user of the mount. To refresh files one by one takes their names. `drop_caches` is for the whole machine.

**Fix.** Reconfiguring a mount, with no change, drops its unused names, and every later lookup brings fresh attributes. A warden does that before its program starts or arrives, and the caller's node once the stages have exited.
It costs each of the two machines its cached lookups on the shared mounts, once for each recipe.

## Open

- Where make gives no answer, a source that the line names and rewrites between the interrupt and the stop gets its earlier time, so what depends on it can pass for up to date. A target whose name the recipe works out can stay.
  Stderr names both. The recipe makes the same calls on an old target as on a source. Expected to fail: `interrupts::a_source_keeps_its_new_time_even_then`.
- A handler without `SA_RESTART` can fail a reported call that the library does not repeat. Expected to fail: `interrupts::nor_one_of_a_static_program`.
- `interrupts::a_stage_that_was_not_given_up_goes_on_after_a_long_pause_of_its_node` lost its stage in 2 of 3 runs on busy cores. Two nodes that were both paused for 4.2 s went on, and after 5 s they gave each other up.
  The test pauses them for 3.5 s and a scan of `/proc`, so a slow scan may be the cause. That is not proved. The test now finds its process before the pause.
- If both processes of `driftline sh` are killed, make deletes the target before the recipe has died, and nobody is left to judge its files. Expected to fail: `interrupts::nor_is_one_if_both_processes_of_that_are_killed`.
- If a whole machine is suspended, warden and recipe wake together, and the recipe can write until the warden has run. Only the file server could prevent that. No test.

**Test.** `crates/cli/tests/programs/interrupts.rs`, and under `scripts/test-in-vm`, `make_sees_what_its_recipes_have_rewritten_on_another_node`.
