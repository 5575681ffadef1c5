# What a start costs

**Problem.** `run true` took about 50 ms. The targets are 10 ms, and 500 recipes a second from one caller. Neither is met.

## One start, traced

`strace -f` of three nodes and one `run true`, in the test profile on a crowded machine, so only the order and the shares mean anything. The whole took 234 ms.

| step | ms |
| --- | ---: |
| The client starts, and parses its arguments twice | 13 |
| `bash -n` checks the line | 23 |
| It forks, joins a node, makes its streams and its plan, and launches the stage | 74 |
| The node starts the warden, which parses its arguments twice and makes the namespaces | 24 |
| The warden mounts its tmpfs and three FUSE files, and installs the library | 37 |
| The cgroup, the filter and the adopter | 17 |
| `bash -c true` | 14 |
| The exit is reported, and the client's two processes end | 32 |

**Wrong guess.** The teardown of the namespaces is not on the path: the client's worker exits before the init has. The client, before any node starts anything, is nearly half of the time.
The floor is four `exec`s in a row (the client, the warden, the adopter and bash), and the round trips of the streams. It was not measured.

## What was removed

| change | processor time of the client, with the step | without |
| --- | ---: | ---: |
| No `bash -n` for a pipeline of simple commands | 43.0 ms | 39.3 ms |
| No compiling of the pattern for variables, if the line has no `$` | 42.6 ms | 38.7 ms |
| No second parse of the arguments, for a command that has no configuration file. The warden is spared it too. | 41.2 ms | 38.7 ms |

Each is the median of 25 runs of one binary, in turn, on two lines of which only one takes the step: `true;` and `true`, `true '$x'` and `true x`, `true node` and `true x`.
The load average was over 200 on 32 cores. Wall times ran from 94 to 426 ms, and showed no difference.

## Not tried

A spare warden that has made its namespaces ahead, for the node's latest user; making the client's streams in one round trip; and not asking for loads where the answer is unused.

## On a quiet machine

An EPYC VM with 32 cores and six nodes, release builds without LTO. One `run true` under `perf record` of every system call took 32 ms, and 25 without that.

| step | ms |
| --- | --: |
| The client is loaded, and parses its arguments; 1.1 of that is relocation | 3.4 |
| It forks, joins a node and makes its plan | 4.1 |
| Seven calls to its node, one after another | 1.8 |
| The stage is placed on another node | 2.0 |
| The warden is spawned and loaded | 4.3 |
| The namespaces | 1.4 |
| The plan, the tmpfs and the host name | 2.3 |
| Three FUSE files are mounted and opened | 2.3 |
| The process group, the library, and a `$TMPDIR` on ext4 (1.0) | 1.8 |
| The cgroup, the filter and the adopter | 1.7 |
| `bash -c true`, which takes 2 by itself | 3.7 |
| The exit reaches the client | 2.0 |
| The client's two processes end | 1.5 |

No step has a seventh. Page faults and wake-ups are dear on such a machine, and there are two `exec`s of a large binary and six forks in a row.

These were changed together, and their gains were not measured singly:
- `run`, `sh`, `exec` and the warden are parsed without building the other commands' flags. clap's own `defer` was tried first, and changed the help and the completions.
- The founder of the process group shares the warden's memory.
- The roots of the FUSE mounts are closed only once the program runs, since each close waits for all processors.
- The seccomp listener wakes its peer on the same core.
- The preloaded library answers `fstat` of a standard stream from the kernel's cache. That was a round trip through the node and the warden at the start of nearly every program.

| `scripts/bench-jobs`, `scripts/real-builds` | `f63de307` | with those | target |
| --- | --- | --- | --- |
| one stage, ms, two medians of 41 | 27, 28 | 26, 25 | 10 |
| three stages | 36, 36 | 36, 34 | |
| empty recipes a second, `make -j32`, the median of three | 453 | 468 | 500 |
| busybox, `-j32`, over bash's time, one run | 2.14 | 1.92 | 1.15 |
| xz-utils, `-j4` on four cores, one run | | 1.37 | 1.15 |

**All are missed.** Busybox's 853 recipes include long serial stretches, in which each start counts in full.

**Wrong guess.** The `fstat` was taken for a good part of what each of `xargs`'s children costs, but that line stayed at 1.96 times bash's time, 1.3 ms more a child. A child also has its write and its close answered by
daemons that have gone to sleep meanwhile, and loads the library. How those divide the 1.3 ms was not measured on the quiet machine.

Afterwards the threads that copy output were made to begin only once the stages are launched. Each of the seven calls had been answered by way of one of them. That has not been timed.

**Not built.** A warden that is started ahead would hide 4.3 ms, or 5.7 with its namespaces, which could have grown stale. Fixed addresses would spare the relocation twice, and cost a daemon that runs as root its random layout. Neither reaches 10 ms.

## The `fstat` had never come from the cache

The guess about `xargs` had been right, and the cure did nothing. On Linux 6.18, `newfstatat` with an empty path ignores `AT_STATX_DONT_SYNC`, and still asked the node and the warden: 216 µs, against 20 by a path.
No test had looked. `supervisors::an_fstat_of_a_standard_stream_waits_for_none_of_them` now pauses the node.

| option | outcome |
| --- | --- |
| `statx`, which heeds the flag | Not built. A sandbox that the program has inherited may kill it for that call. |
| Let the kernel keep the attributes | Not built. A static program's answer is put right while it waits for the node. |
| **The same call, on `/proc/thread-self/fd/N`** | Chosen. Without `/proc` the program waits as before. A descriptor that is no stream pays for one look-up in vain. |

A child that computes for 1 ms, and then makes the calls of `expr`. Each figure is the median of 501 children in µs, for three runs in turn, with builds of the test profile at a load of about 85.

| | `fstat` | a write of 2 bytes | both closes | all, with the fork and without the 1 ms |
| --- | --: | --: | --: | --: |
| bash | 42, 32, 40 | 20, 20, 19 | 7, 6, 6 | 293, 259, 276 |
| before | 312, 400, 328 | 335, 459, 356 | 41, 53, 40 | 1,111, 1,392, 1,127 |
| after | 82, 72, 65 | 527, 494, 365 | 78, 57, 51 | 1,074, 1,000, 802 |

What is left is the write, which wakes two sleeping daemons and must not return sooner. The `fstat` had woken one of them for it, so part of the gain is lost there.
This change has not been timed on a quiet machine. Just before it, `run true` took 26, 29 and 28 ms there, and the line with `xargs` 2.1 times bash's time.
