# Why the peak does not fit one machine

**Problem.** The first run of `tessel-peak.toml` (`8c67c5e`, etcd, cut to 30 s) collapsed: 32 cores full, 2,000 runnable
processes, 3,481 of 14,125 moves, none of 15,133 connections, 716,257 violations. The profile was flat, 54% in the kernel, with
no function above 3.4%. So the load was taken apart, with `--write-rate` and `--move-rate`.

| load, on all 2,000 nodes and 400,001 streams | commit | measured | cores |
| --- | --- | --- | --- |
| no writes, no moves; instances still expire | `46ea305` | 15 s | 16.2 (its drain broke promises: [overload-of-cpu.md](overload-of-cpu.md)) |
| a fifth of the writes, all the moves | `46ea305` | 15 s | 25.4 |
| the same | `f4da910` | 120 s | 23.6 |

The first two shared their host, which withheld about a tenth of the CPU.

**Where the idle CPU goes**, as shares of the whole machine, of which 43% was idle: `sendmmsg` 16.3%, waking other cores 7.3%, `recvmmsg` 4.7%,
`sendto` 3.8%, and 22% in user space, where no function passes 1.1% (signs, the census, `malloc`). Only signs of life use
`sendmmsg` and `recvmmsg`. On a real cluster that cost is spread thin, under a hundredth of a core a node. Here it is half the machine, and all of the 16
cores that the target allows. Tuning cannot close that gap; it needs fewer signs.

**Not tried.** One sign for all the nodes of a machine; a slower pace for peers whose streams are idle, which the 5 s promise forbids as it stands; and launching each stage
from the one before, since placing all from the launcher's node opens links that no stream uses (opening takes 56 s).
