# A lock that names a pid excludes no other stage

Status: partly fixed. It holds for `kill`, `pidfd_open` and, but for static programs other than Go's, `/proc`; see the last section

**Found by** an independent test of `run` and make.

**How it shows.** Two lines each start PostgreSQL unless it is running. With no TCP port to stop it, the second starts another server on the same directory, and a committed row is lost.

**Cause.** Each stage has pid and IPC namespaces, so both of the server's checks call the first one dead. The same happens between two containers, or two machines that share a directory.

**Fix, for stages on one machine.** If `kill` finds no such process, the preloaded library asks the warden, which looks for that pid in the machine's other stages (`warden/neighbours.rs`).
`kill -0` then says what it would in one namespace. A real signal fails with `EPERM`, since several stages may have the number.

A pid that the stage has given out itself is never looked for, so its own ended child stays ended. A stale lock's pid is in no stage, unless it has been used again, as on any machine.
With PostgreSQL 15, a second line now stops at `postmaster.pid`, and a line that starts after the first was killed recovers the database. Before, the second server started.

| option | outcome |
| --- | --- |
| Call every pid alive that is not the stage's | Not built. It would fail every start after a crash. |
| Hear each `kill` in the seccomp filter | Not built. It would reach static programs, but a signal could fail `kill -0` of a living child with `EINTR`. |
| Share the machine's IPC namespace, for PostgreSQL's second check | Not built. A stage's segments would outlive it, and nothing would tell that it must not move. |

**Tests.** `pids::`. All but that of a line's own child failed without the fix.

**Cost.** A `kill` that finds nothing takes a round trip to the warden. For a pid that is not the stage's own, that also looks at each of the machine's processes, which took 7 ms for 660 of them on a busy machine.

## What that left open

- Two stages may be on different machines, and the machine's own processes have other pids than a stage's. A right answer there takes pids that are unique in the cluster, which [they are not](bug-two-stages-had-one-pid.md).
- A program that looks in `/proc`, or that the preloaded library does not reach, still finds nothing. Nor does one whose stage has no filter, as on a node without the CRIU of `scripts/install-criu`.
- So is a process missed whose pid the asking stage has also given out.
- While a stage moves within a machine, its other copy can keep an ended process's pid alive for a moment.

Expected to fail, of `/proc`: `callers::a_line_finds_that_the_pid_of_another_lives`.

## Pids fail safe

The first fix still called a pid dead whenever it found nothing, which is a guess in the unsafe direction: the holder may be a plain process, or on another machine. And a static program never asked.
Unique pids would answer it exactly, but there are about 2,000 for each node of a large cluster, and a namespace cannot be kept in a range.

So the seccomp filter now reports each `kill` with no signal, and the warden never says "dead" without knowing (`supervisor/pids.rs`). It searches the plain processes of the machine and its other stages.
If that finds nothing and the cluster has ever listed a node at another machine's address, the call succeeds, and the line fails with 125 and names the pid. `--unknown-pids` gives the answer instead.

| choice | why |
| --- | --- |
| Succeed, and not `EPERM` | PostgreSQL takes `EPERM` for a stale lock. |
| Kill a line that asks twice about one such pid | `while kill -0 $pid` would never end, so its 125 would never come. A worker is spared, as it has other clients. |
| Do not remember that a pid was found here, and call it dead once it has gone | Its stage may only have moved to another machine. |
| Report `pidfd_open` too, and fail it with `EPERM` | Go's `FindProcess` believes its `ESRCH`, and goes back to `kill` on any other error. |
| Leave real signals out of the filter | A handler could then fail a static program's `kill` of its own child with `EINTR`, and the warden injects such calls in a move. The library follows an `ESRCH` with a probe. |
| A probe from `/tmp/hsperfdata_*` is no failure | A JVM goes there to ask about each stale file. The preloaded library keeps it out of that directory, but `env -i java` has no library. |
| Count how often the stage's pids have run out | By first and last pid alone, a stage that had used all of them once took its own dead children for strangers'. That was harmless before, and would now fail it. |

Every stage with namespaces now has the filter. Before, a node whose CRIU was not that of `scripts/install-criu` went without, since only that CRIU can move a program that has it. Safety of locks was put first: such a node still moves by twins.

**Wrong guess.** The search had told machines apart by `/proc/PID/ns/net`. A warden in a user namespace may not read that link of any process outside, so it now compares the inode of `/proc/PID/net/unix`.

**Tests.** `pids::`, against bash where one machine can show it. By hand, PostgreSQL 15 in a stage refused to start beside a plain server. With a stale pid file and a node at another address it refused too, with 125, and started under `--unknown-pids dead`.

**Still open.** A program that looks in `/proc` finds nothing. A holder is missed whose pid the asking stage has also given out. A handler without `SA_RESTART` can fail a static program's `kill -0` with `EINTR`, as it can [its other reported calls](bug-a-signal-failed-calls-that-the-filter-reports.md).

**A regression.** With a filter in every stage, the move of a program that has a seccomp sandbox hung on its target, since CRIU cannot restore a sandbox beneath a filter. Only root's stages move with one. Such a stage again arrives without the node's filter,
so its probes go unheard from then on: `pids::a_stage_that_has_moved_with_a_sandbox_finds_other_processes` is expected to fail. One of a pipeline stays instead, for the sake of `kill 0`.

## An independent test

It ran three nodes with addresses, pid namespaces and mount namespaces of their own, and compared `run`, with and without `--churn`, with bash.

**What held.** Waits by `kill -0` for a child, an orphaned grandchild and a group; `tail --pid`, `timeout`, make, Python's `multiprocessing` and `asyncio`, a JVM, `pg_ctl` in one line, musl programs, `strace` and `gdb`. None failed with 125.
`trap 'kill 0' EXIT` worked in a line, a script, a job, a recipe and a worker. In 15 of 15 pipelines under `--churn 50`, a `kill 0` ended every stage before the last could act.

| found | cause | fix |
| --- | --- | --- |
| **A second PostgreSQL started on the directory of a running one,** on the node that had joined last. | A node learned of other machines only from changes of the roster, and not from the roster that it was given as it joined. The tests had always added the other machine later. A cordon is such a change, and hid this in three first attempts to show it. | The first roster counts too. `pids::so_it_is_on_the_node_that_has_joined_last` |
| Under a timer, Python's `os.pidfd_open` raised `InterruptedError`. | The filter now reports that call, and the library repeated only `kill`. | It repeats `pidfd_open`, `killpg` and the calls by number too. `interrupted_calls::nor_does_it_fail_a_question_about_a_process` |
| The regression above: a stage that had moved with a sandbox called every other process dead. | It arrived without the filter. | It stays, as a recipe, a worker, a pipeline's stage and any other user's did already. `pids::a_stage_stays_while_it_has_a_sandbox_and_finds_other_processes` |

Each of these tests failed before its fix. That refusal had looked only at a process's first thread, and now looks at all: a dump leaves out every filter, so it would otherwise drop another thread's sandbox.
The code that disarmed the node's filter in CRIU's image is gone.

To keep such a move, the warden would have to read each thread's filters and install them again on top of the node's. That was not built. A mistake would take a sandbox away in silence, and only root's single stages would gain.

**By design, but a surprise.** In a cluster of several machines, a wait for a pid that another stage or the caller has given out ends with 125, at the latest when that process has gone.

## Lookups in `/proc`

`test -d /proc/$pid`, `ps -p` and psutil still called the holder of a lock dead. psutil does so even after `kill -0` has succeeded, if `/proc/PID/status` is missing or names another `Tgid`.

Now the preloaded library asks the warden when such a lookup has failed with `ENOENT`, and the warden makes the judgement of `kill -0` (`supervisor/proc_lookups.rs`). For a process of the machine it passes a descriptor of the real directory, in which the library makes the call again.

| choice | why |
| --- | --- |
| End the stage before the call returns, where `kill -0` would guess | A guess has no `cmdline`. A careful script compares that with its own name, and would take a made-up one for a stale lock. So it would any error, which is why a denied file ends the stage too. |
| Take another stage's process from that stage's own `/proc` | The node's has another pid in `status`. Only the same user gets it, since `..` leads from there to that stage's mounts. |
| Read the arguments of `ps` and `pgrep` | Both list all of `/proc` and compare the pids themselves, so no call names the one that they want. The library adds it to the listing, and their lookup of it is then judged like any other. |
| Do not list all of the machine's processes | Their pids collide with the stage's, `pkill` would meet strangers, and the list would still lack the other machines. |

**No cure was found for a program that the library does not reach,** such as a static one or Go's. These were considered, and none was built:

| option | why not |
| --- | --- |
| Report `open` and `stat` in the seccomp filter | It cannot read a path, so every such call of every program would wait for the warden, and could fail with `EINTR`. |
| An overlay with a FUSE layer below `/proc` | The kernel refuses to stack on procfs. |
| fanotify or inotify | Neither has an event for a lookup that fails. |
| FUSE at `/proc`, with links into the real one | `statfs`, `readlink /proc/self` and `O_NOFOLLOW` would differ for every program, and each lookup of a pid would wait for a helper. |
| autofs, or a BPF program on the lookup | They take root, and options that this kernel lacks or that a node cannot count on. BPF cannot hold the call for an answer. |
| A placeholder process for each pid of the machine | Hundreds of forks at each start, stale at once, and blind to other machines. |

Also unseen are a symbolic link that leads into `/proc/PID`, and the C library's own lookups inside `glob` and `scandir`. Expected to fail: `pids::a_static_program_finds_a_plain_process_in_proc`.

### An independent test of those lookups

In a cluster with another machine, none of these ended a line, before or after moves: `ps`, `pgrep`, `pkill`, `pidof`, `top`, `lsof`, `fuser`, `ss -p`, psutil, a JVM, bash's job control, and a parent that polls an ended child.

One thing did. A stage that had listed `/proc` on a node that masks files had seen a server with pid 5. It moved to a node that needs no mask, looked that pid up, and was killed. The pids of both servers now always count as the stage's own,
so a lock that names pid 4 or 5 of another machine is not noticed, as one that names 1 to 3 never was. Test: `pids::a_line_may_look_for_the_servers_that_it_has_listed_on_another_node`.

### Another look for a cure

None was found, and none of these was built.

| option | why not |
| --- | --- |
| A second filter that reports lookups, added when a static program starts | A process can have only one listener, and the stage's has it. Its children would keep the filter too. |
| Trace each static program's calls | A debugger could no longer attach, and each of Go's threads would stop at every call. |
| Look in the kernel's cache for failed lookups, as for [start times](bug-a-move-changed-a-start-time.md) | procfs keeps no entry for a name that is missing. The program would have acted by then. |

Nor would any of them help a program that lists all processes, since no call names the pid that it wants.

### One was built

The filter now [hears the lookups of Go's programs](hearing-the-lookups-of-go.md). That entry has the numbers, and why other static programs are left out.
Tests: `pids::a_program_of_go_finds_the_process_of_another_line_or_a_plain_shell_in_proc_and_no_other` and the one after it, which both failed before.
