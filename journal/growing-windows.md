# A window that grows, and what a strict write still costs

**Problem.** A writer could have 256 KiB unread. With writes of 1 MiB, or with stdio's ring, it then waited while its reader had nothing to read. A fixed window of 4 MiB had cured that in a prototype, but let 3.4 MB into a sleeping reader.

## When to grow

| option | outcome |
| --- | --- |
| A fixed 4 MiB | Not taken. Every stalled stream would hold it, and every move would carry it. |
| Rate times round trip, as TCP's buffers | Not built. It needs a clock and two estimates, and misses stages that take turns on a core. |
| **Grow when half the window was unread and the reader then ran dry** | Chosen. That is just the case in which more would have helped. The writer sees both in its receipts. |

A stage's stdin takes 512 KiB at once though its program sleeps, which looks like keeping up. So a window grows by a quarter of what was read, and such a reader gains it about 128 KiB.
Growth uses only the first half of a budget and the first quarter of a quota, on both nodes, so it cannot itself make a stream tight. A shared inbox stays at 1 MiB, since it must be copied in time after a death.
The size is not carried in a move. `windows::` has the scenarios, and three of four random seeds let their windows grow.

## Measured

`scripts/bench-interfaces --seconds 1` on eight cores of a quiet EPYC VM, with thin local LTO, three runs in turn with `c7121f03`. Figures are MB/s, and each variant lacks one change. Stdio's ring was in none.

| | `c7121f03` | all | fixed window | no nap |
| --- | --- | --- | --- | --- |
| `run`, 4 KiB | 29, 25, 29 | 30, 27, 28 | 27, 27, 29 | 27, 26, 27 |
| `run`, 128 KiB | 397, 423, 429 | 511, 459, 407 | 400, 438, 533 | 458, 430, 492 |
| `run`, 1 MiB | 434, 427, 509 | 693, 523, 497 | 396, 552, 566 | 414, 486, 556 |

The *nap* is that of the thread which feeds stdin: a writer that waits on a full pipe is woken by each read, so it sleeps until about half is read. At 1 MiB both together gain 1.2 times at the median, but the ranges overlap, and **neither gain is proved by itself**.
With `--buffered-writes` and 0.2 or 2 ms added, on a crowded machine, they gained nothing. Such an output has one write of 256 KiB in flight, whatever its window.

| | `c7121f03` | now |
| --- | --- | --- |
| door, in, 1 MiB | 374, 334, 459 | 458, 420, 383 |
| door, out, 1 MiB | 318, 303, 427 | 384, 309, 366 |
| Rust, 1 MiB | 1,456, 1,125, 1,039 | 990, 1,058, 1,353 |
| Rust, 4 KiB written ahead | 476, 340, 465 | 490, 478, 545 |
| Python, 4 KiB | 13, 13, 15 | 13, 15, 13 |
| Python, 4 KiB written ahead | 21, 21, 20 | 22, 23, 24 |
| Python, 1 MiB | 864, 783, 815 | 747, 984, 993 |

That machine had no Redis and no nginx, so the comparison with a replica and the doors' rate of requests were not taken.

## Dropped: the Rust library stays awake for a receipt

The commit "Let the Rust library stay awake for a receipt" has it, and the next but one reverts that. It shares the daemon's policy, and applies it only to a blocking write that follows the last one's answer within 50 µs. So a program that works between its writes, or only reads, never spins.

| Rust, 4 KiB | `c7121f03` | asleep | awake |
| --- | --- | --- | --- |
| idle cores | 29, 26, 29 | 27, 29, 31 | 45, 31, 35 |
| 16 streams on four cores | 108, 104, 129 | 108, 105, 119 | 99, 112, 115 |
| all cores busy | 14, 5, 11 | 4, 4, 6 | 9, 10, 3 |

That is 1.2 times at the median, where a prototype without any backing off had 1.76. The last row is noise.
That is little for a whole core, the ranges touch, and it has had no independent test, so it is not in the product. The other figures for Rust on this page were taken with it.

## What did not help

A program's strict write of 4 KiB took 137 to 152 µs on that machine, as before. The target of 50 µs is missed. Its profile is flat but for the kernel: two sends, and the wake-up of the writer, which sleeps in FUSE.

| idea | outcome |
| --- | --- |
| Not reading `/proc/TID/syscall` to learn whether a write is whole | Measured as an upper bound, since it is wrong for a long `writev`: 28, 30, 31 at 4 KiB, which is no gain, and 648, 627, 781 at 1 MiB. |
| Reading only the descriptors that have news | Not built. It would save four system calls that fail with `EAGAIN`. |
| Feeding stdin without a copy | Not built. The copy is 4% of all samples at 1 MiB, and without it a stalled program would keep a whole write outside its quota. |
| Fewer system calls in a door | Not built. A request to nginx over a kept connection takes about 12 in both daemons, and no function has over 3% of their time but the scheduler's. A new connection takes about 100. |

By the code and the profile, a large write is still copied nine times between two programs: out of FUSE, into a frame, into a packet, twice through the kernel, into a frame again, into a buffer, and twice through the pipe.

## Measured again, with stdio's ring

`3bc172c7` in turn with `c7121f03`, three runs each, on eight cores of a quiet EPYC VM, with thin local LTO. The pipelines are those of `scripts/bench-run --rounds 1 --megabytes 100`, as times over bash's. So each figure is one pair of runs.

| | loopback | 200 µs added |
| --- | --- | --- |
| **text tools, geometric mean** | 1.03, 1.10, 1.18 | 1.14, 1.34, 1.32 |
| `grep` | 0.76, 1.46, 1.78 | 0.88, 1.62, 1.17 |
| the same at `c7121f03` | 12.3, 12.4, 11.0 | 38.9, 47.6, 31.0 |
| **everyday, geometric mean** | 1.65, 1.72, 1.79 | 2.85, 2.86, 2.81 |
| `top`, `words`, `sort>` | 0.76 to 1.19 | 0.81 to 1.69 |
| `gzip`; `zcat` | 1.25 to 1.35; 1.51 to 2.20 | 1.69 to 2.20; 4.00 to 4.40 |
| `perl`; `python` | 3.38 to 4.44; 4.15 to 5.43 | 11.4 to 11.7; 14.6 to 16.0 |
| `xargs` | 2.01 to 2.04 | 2.13 to 2.41 |

Text tools meet their target of 1.2 on loopback at the mean, and miss it with the delay. Everyday pipelines miss 1.1. The slow ones have a program that calls `write` itself, or starts many others.

| | `c7121f03` | `3bc172c7` |
| --- | --- | --- |
| `run`, 4 KiB, MB/s | 28, 31, 27 | 29, 26, 30 |
| `run`, 1 MiB | 495, 471, 517 | 595, 520, 460 |
| Rust, 4 KiB | 33, 30, 32 | 39, 28, 32 |
| Rust, 1 MiB | 1,138, 1,082, 1,471 | 1,599, 1,121, 1,409 |
| nginx at a door, 32 kept connections, requests a second | 17,623, 14,405, 21,092 | 15,608, 16,134, 14,020 |
| the same by another script, for 2 s | 18,800, 20,100, 24,600 | 19,500, 16,000, 16,200 |
| with a connection for each request | 2,840, 2,780, 2,920 | 3,150, 3,010, 3,170 |
| `run true`, ms, the mean of 50 | 32.7, 31.3, 32.5 | 22.3, 25.2, 23.2 |

Redis with a replica, `SET` of one key and `WAIT 1`, carried 20 to 29 MB/s at 4 KiB and 996 to 1,243 at 1 MiB. So Rust's writes of 1 MiB have 1.2 times its rate and a program's 0.44, where the target is 3.
nginx alone served 79,000 to 114,000 requests a second. Lending has not slowed new connections. Kept connections are 11 to 20% slower at the median, with ranges that overlap; that is not traced.

An independent test found that a grown window could [lose a wake-up](stdios-ring.md#an-independent-test).
