# A lock that names a pid excludes no other stage

Status: partly fixed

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

## Open

- Two stages may be on different machines, and the machine's own processes have other pids than a stage's. A right answer there takes pids that are unique in the cluster, which [they are not](bug-two-stages-had-one-pid.md).
- A program that looks in `/proc`, or that the preloaded library does not reach, still finds nothing. Nor does one whose stage has no filter, as on a node without the CRIU of `scripts/install-criu`.
- So is a process missed whose pid the asking stage has also given out.
- While a stage moves within a machine, its other copy can keep an ended process's pid alive for a moment.

Expected to fail, of `/proc`: `callers::a_line_finds_that_the_pid_of_another_lives`.
