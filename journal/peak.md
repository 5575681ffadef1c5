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

## What a cold node pays for

A node at the peak sleeps between any two events, and 61 others run on its core meanwhile. A write that costs 15 µs on a warm node costs over 200 there.
The machine has no performance counters, so each guess at what is cold was tested by taking it away. The variants ran side by side on the same eight cores, at a
fourteenth of the peak, on a host that was busy; only their ratios mean anything.

| guess | test | cores, without and with | |
| --- | --- | --- | --- |
| Branch predictors: every node's code is at another address | The same addresses for all | 2.57 and 2.24; 2.61 and 2.16 | **Kept**, in `bench` only |
| The TLB, for data | Huge pages for the heap | 2.57 and 2.57; 2.61 and 2.55, with twice the memory | Left |
| The TLB, for code | Huge pages for the text | 2.42 and 2.35 | Left: it needs a special link and a recent kernel |
| Caches, as nodes change cores | Each node pinned to one core, or two | 2.00 and 2.13; 2.09 and 2.15 | Left: the waits grew too |
| Trees, which miss the cache at every level | Hash tables, and less work on each wake, with the same addresses | 2.88 and 2.44 | Kept, but it adds little to the first |

The first was the surprise, and the last the disappointment. The first is a cost of putting many nodes on one machine, and a real cluster never had it. So it makes
the benchmark truer, and no operator's node faster. It gives up address randomisation, which is why `up` does not do it. Whole-program optimisation, which had measured 7%, is now on.

**Signs of life** took 3.4 cores for 400 nodes, and now take 2.0. A sign costs one lookup and no allocation; its MAC is SipHash, whose key fits beside the address; the kernel
draws no IP identifier for it; and links are inspected only if they were written to. Their number is unchanged. Two nodes that took turns could send a fifth fewer with proofs as fresh, which would be 4% of
the peak. A third fewer would take 0.4 s of the slack that a 1.5 s cut has. Neither was built.

**What is left**, on eight saturated cores at a quarter of the peak, before the changes in the table:

| share | where |
| --: | --- |
| 16.5% | The kernel's UDP, for signs |
| 19% | The kernel's TCP: 2.5 segments with data for each write, and half as many bare acknowledgements |
| 10% | The rest of the kernel: three wake-ups for each write |
| 11% | libc: copying and allocating |
| 6% | TLS, with its ciphers |
| 3% | The simulated processes and their history |
| 34% | The core and the daemon, in which no function has 1.5% |

The kernel's part alone comes to 14 cores at the peak. So 16 are out of reach for any design with a process for each node, a direct check of each pair, and a receipt for each write.

**Rejected without trying.** A writer's node could leave a receipt unread until it wakes for something else, which would save a third of the wake-ups. The headline, which ends when
the bytes are read, would not notice. But every `write` would return 10 ms later.

## The outcome

[The performance page](the-figures-up-to-c7121f03.md#the-peak) has every run. The 27 cores that carry 60% of the writes are little more than the 23.6 that carried a fifth. But the peak still does not fit:
at 80% the machine is full and waits are seconds, and the full rate gave no report in 370 s.

Five seconds of the full rate at `67ca841`, by `perf record -a -F 99`: the kernel 49%, the binary 40%, libc 10.5%, etcd 0.1%. It is flat. The top symbols are `_raw_spin_unlock_irqrestore` 4.1%,
`malloc` and `_int_malloc` 3.9%, and `memmove` 3.0%. At least 3.2% is the curve arithmetic of handshakes, so links were still being made two minutes in.

**Wrong guess: that 60% holds.** One run of 40 s kept 5 ms, so the final runs were made at that rate. On another host, and with the last changes to the core, 40 s gave 19.8 ms, a control without
moves 39 ms, and the whole 120 s collapsed with 1,949,980 violations while the host withheld 1,332 core-seconds. Five idle cores are too little slack, and a cluster that runs out of CPU does more than wait.
That is [the open defect](overload-of-cpu.md). The collapse was not traced, and its history was not kept.
