# A program's new process starts before the old one stops

Date: 2027-01-05. Commits: `a27f88a`; entry in `28a34d4`. Numbers: `driftline bench` on `real-processes.toml`, cut to 15 s.

**Problem.** With 2,100 real processes, writes that met a move waited 111 ms at the 99th percentile, because a process stayed frozen while its successor
started. On a loaded machine a Python process was frozen for 10 s, and heard of a loss only after that.

**Options.** Only the last was built.

1. *Ask the target through a tunnel, before the move begins.* The core stays as it is. But every move pays a handshake, and the early process needs deadlines of its own,
   since no move owns it.
2. *Keep spare processes.* Nobody knows which command will come.
3. *Send a notice with the reservation.* The target's driver starts the program from it, and the ticket waits for that. The move owns the process, so whatever ends
   the move ends it too. This added 39 lines to the core.

A notice is a state without the program's own part, so it passes the same checks of user and quota. If the early start fails, the move goes on, and fails later with its reason.
The local API did not change: a new process already said `Hello` before it asked for its state.

**Measured** in turns on an idle 32-core machine, with `workloads/real-processes.toml` cut to 15 s. In milliseconds:

| seed | before: p99 meeting a move | median frozen | after: p99 meeting a move | median frozen | median until it runs |
| --- | --: | --: | --: | --: | --: |
| 901 | 69 | 12.5 | 3.16 | 1.58 | 290 |
| 902 | 2,939 | 990 | 3.14 | 1.55 | 364 |
| 903 | 1,733 | 394 | 3.34 | 1.66 | 621 |

**Why a start took so long.** The first guess was the move into a cgroup, which waits for every processor. Programs are now born in theirs, but the last column already
has that. The second guess was the harness's files on a slow disk, and a run in memory was no faster. The kernel's stacks of blocked threads showed the cause: with its first
program, each of the 200 nodes tried to remove every cgroup on the machine, in case a dead node had left it. Those 400,000 tries take the lock that each start needs, and the
leftovers of one run made the next worse. Nodes now sweep in turn, and pass over the cgroups of living nodes. The median until a process runs is then 16 to 17 ms.

**Spinning** made little difference to the wait. One run with `DRIFTLINE_SPIN=0s` gave 3.60 ms on 6.1 cores, against 3.34 ms on 8.5. The default is unchanged.

**Python** does not fit at this size. Its processes take 21 cores and the nodes 7, starts queue for seconds, and the checker counts those moves as hung. The record shows
an overloaded node, but not programs that are short of CPU. A step pickles the whole state, here 64 KiB; how much of the cost is that was not measured.
