# Twins: copying a program while it runs

2027-01-08. A write that met the move of an unmodified program waited 167 ms at p99, and a program of 1 GiB was frozen for 4 s. CRIU's dump and restore alone took
38 ms for gzip and 2.9 s for that heap, so no tuning round them could help. The floor is a stop, a round trip and a release, which a prototype did in 0.2 ms.

## The designs

A prototype in C tried these, without TLS, FUSE or the warden's checks. Each cell is the median of a move's longest stop, in ms.

| | gzip | Python | 1 GiB |
| --- | --: | --: | --: |
| CRIU alone | 44 | 66 | 2,852 |
| CRIU, with pages that were copied ahead grafted in | 50 | 53 | 418 |
| A twin of our own, with all pages in the stop | 4.1 | 11 | 1,403 |
| A twin from CRIU's dump of the program, and rounds | 24 | 27 | |
| A twin from CRIU's dump of a fork, and rounds | 2.1 | 2.6 | 4.0 |
| **A twin of our own, and rounds** | 1.2 | 2.0 | 4.3 |
| The same, reading all state in the last stop | 2.4 | | 72 |

A fork lacks threads and timers, and any `open` during the move spoiled it, so it needed most of our own code anyway. `crates/twin` therefore builds the twin
itself. It admits only what it knows, and CRIU stays for the rest.

## Decisions

**It replaces only the dump and the restore.** The warden's hold, checks and interrupted calls serve both ways. The twin is started like CRIU's restorer, and so
gets its user, namespaces, cgroup and seccomp filter from the same code.

**Every twin begins as `true`,** is emptied before its first instruction, and gets its `exe` by `prctl`. The prototype executed the program's file. Under a root
tracer that would honour the set-user-ID bit of a path that another node has named. And an `execve` during a move is now only a change of mappings. The twin
opens every file itself, with its user's rights.

**A script ends by sending itself `SIGSTKFLT`.** The prototype's `int3` is a forced signal, which resets a handler that is blocked or ignored.

**Memory is read through a descriptor that was opened in a stop.** `process_vm_readv` saves a copy, but the pid may be a set-user-ID program's by then. It is
used only while the program is held.

**Runs, and no quarry.** The prototype let split mappings join again by cutting them all from one mapping of 49 TiB. Such pieces keep the offset of their old
place, so they would never join what the program maps later, and the quarry takes addresses that programs use. Now each run of areas is mapped in place, gets a
page, and is then split. The target checks after each change that every area is in one piece, and falls back otherwise. That check found two mistakes:

- A run was kept because the original had pages in it, though the twin had not been sent one yet (4 times in 2,000 moves).
- A file's run was kept while more of it became writable (once in the next 3,200).

**Tracking is tried out, not assumed.** The warden protects a page of its own, moves it by `mremap`, and expects it to look written. Without tracking, as on
Linux 6.1, mappings and processes are still made ahead, and all pages go in the last stop.

**Every round stops the threads for an instant,** between protecting and copying, since a direct read fills pinned pages unseen. The first test of that passed
even without the stop: each read dirtied the whole buffer again. It now rests after the read in question, and failed within 7 moves in 3 runs of 3 without it.

**The witness also says whether `smaps` must be read again.** While only plain anonymous mappings come and go, the flags follow from `maps`. And if no call could
have reached the pages of code, the last stop skips those, which took Python's scan from 39 requests and 0.75 ms to 13 and 0.12 ms.

**Calls by `int 0x80`** have other numbers, and the tracepoint does not say so: a 32-bit `madvise` looks like `restart_syscall`. So the kernel drops only numbers that
are harmless both ways. The rest are recorded with `rcx` and `rip`, which `syscall` leaves equal.

**The last stop is given up** if it finds over 1,024 pages and twice what the last round left, three times at most. A program that keeps more than that written was at first
held for 2 ms at a time while its pages were sent. That is no help to one that can write all its pages between the last round and the freeze: with 32 MiB
rewritten in a loop, all 8,211 pages still went in the last stop.

At first pages were also sent between two of those holds, and a round counted as a gain if it left three quarters. Between two machines at 70 MB/s one chunk takes
longer than a hold, so a hot heap of 1 GiB crossed 3.3 times, was throttled for 34 s, and was still frozen for 1.5 s. Now nothing is sent in between, and a round
must halve what is due. That move then took 36 s in place of 52, and was throttled for 19 s, but its freeze grew to 2.8 s (one run each).

**Short time slices** (`sched_setattr`) for the wardens and the held threads were meant to spare them the wait for a busy processor. gzip's median freeze was 8.9
and 10.1 ms without, and 9.2 and 11.9 ms with, on a crowded machine. They are in the commit "Ask for short time slices in a move's stops", and its revert.

## Throttling

Fixed holds let a program write whatever it could in each turn, however slow the link. And after a last stop had been given up, the rounds began again without throttling. Now each hold lasts until 16 pages have
been sent for each page fault of the turn before, throttling stays on, and the surveys and the wait for the target's answer are inside holds.

128 MiB with 3,000 random writes every 7 ms, on a loopback of 200 Mbit/s, whose plain copy takes 5.4 s by calculation. One run each, of a debug build on a busy machine:

| | throttled | longest hold | freeze | held in all |
| --- | --: | --: | --: | --: |
| Holds of 2 ms | 5.3 s | 0.07 s | 3.9 s | 9.2 s |
| **Holds by what was written** | 5.7 s | 1.9 s | 0.15 s | 5.9 s |

No throttle can hold such a program for less than a plain copy does, since all its pages must cross while it hardly runs. A turn that lasts too long, as when the warden waits for a core, makes a long hold.

## Results

One run of `scripts/bench-freeze`, on ten cores of a busy virtual machine, with a release build without LTO from before the changes for `int 0x80` and slow links.
Times are in ms, over 15 moves (5 at 1 GiB), all by twins. CRIU's is the median of three.

| | gzip | awk | Python | `xz -T2` | `gcc -c` | shell with 3 children | 1 GiB, changing 8 MiB/s |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Median freeze | 4.9 | 6.4 | 5.4 | 11.3 | 10.5 | 13.7 | 8.6 |
| Longest | 5.7 | 7.9 | 5.9 | 14.0 | 13.0 | 17.9 | 9.5 |
| CRIU alone | 26 | 30 | 43 | 70 | 174 | 47 | 1,852 |
| Ratio | 0.19 | 0.21 | 0.13 | 0.16 | 0.06 | 0.29 | 0.005 |
| Target | 0.05 | 0.05 | 0.05 | 0.05 | 0.1 | 0.1 | 0.005 |

On its own clock a small Python saw a longest gap of 5.7 in the median move, and 10.5 in all. At 1 GiB those were 8.6 and 17.6.

## What is left

- **Small programs miss their targets.** Their pages are a small part of the freeze. Most of it is reads of `/proc` and `ptrace` stops, first on the source and
  then on the target, for one process after another.
- **A mapping that is made during the rounds does not join an older neighbour,** as only that one is registered with the `userfaultfd`. An `mremap` across both
  then fails with `EFAULT`. In the twin they are one. If the move is called off after the new one was written, they stay two. `realloc` never does this. To prevent
  it, the warden would have to hear each `mmap` before it returns. A seccomp filter cannot be added for the length of a move, and one that always reported
  `mmap` would let a signal fail that with `EINTR`. Tracing every call during the rounds has not been tried.
- Shared memory without a name, deleted files and `mlockall(MCL_FUTURE)` go by CRIU, as does any move between two builds of the kernel, whose vDSOs differ.
