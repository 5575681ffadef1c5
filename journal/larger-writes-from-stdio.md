# Larger writes from stdio

Status: withdrawn, but for the joining of wide flushes. It [lost output](bug-joined-stdio-lost-output.md). The last commit with it is 9078b33a, and the figures below describe that.

**Problem.** Each write costs a round trip, and stdio made one for every 8 KiB, or for every 16 bytes of a wide stream. Text pipelines took 6 to 8 times bash's time, and `rev` over 100.

**Choice.** The preloaded library patches glibc's tables of stream functions. stdio cuts its blocks at 4 KiB, as for a kernel pipe, and the library holds the blocks of a fast producer and writes them together.
So whenever the held bytes are written, exactly what a pipe would have got is out. That happens before any call that waits or that another process could notice, after 10 ms of processor time, and on a crash.

`scripts/bench-jobs`, six nodes on loopback, 32 quiet cores, release without LTO. Old and new took turns three times. The figures are the ratio to bash's time, as the range of the three medians.

| | before | after |
| --- | --: | --: |
| grep, cut, tr | 7.5 to 8.3 | 2.0 to 2.2 |
| grep, sed, cut, tr | 6.2 to 6.9 | 1.7 to 2.2 |
| base64 and back | 6.3 to 7.0 | 1.9 to 2.3 |
| seq, paste, fold | 6.6 to 7.2 | 1.9 to 2.2 |
| awk, sort, uniq | 1.7 to 1.8 | 1.3 to 1.5 |
| `seq 100000`, rev | 101 to 116 | 2.3 to 2.8 |

The last row is the joining of wide flushes alone, and about half of what is left is the start. The others are the holding of blocks alone.

| option | outcome |
| --- | --- |
| Let stdio's own buffer grow, and flush it before a wait | Not built. A flush sends a part of a block that a pipe would not have had yet, so the order against a child changes, and a fork no longer repeats it. |
| Hold blocks with no timer and no handlers | Not built. A burst would wait for as long as the program computes, and a crash would lose it. |
| Hold them for programs that catch signals | Not built. A handler that calls `exit` in the middle of a large write cannot learn whether that went out, and would leave a gap or a repeat. |
| Hold them for programs with threads | Not built. A thread that had to flush another's bytes could wait for a reader that waits for it. This and the last leave `sort` at 8 KiB a write. |
| Trap every system call by syscall user dispatch, in place of a list of functions | Not built. A move injects calls, which would be trapped too. |
| Send the blocks through a second, kernel pipe | Not built. It needs no list and no signals, but a `write(2)` would return unsaved. |
| Hold up to 512 KiB or 1 MiB, in place of 256 KiB | No gain: medians of 1.21 and 1.26 s against 1.26, in four turns with the dev profile. |
| Turn holding off at `popen`, and go back to 8 KiB | Failed the comparison with bash: the child's line came at another place. Its streams are now patched too. |

**What differs from a pipe.** A program that is left alone, and any wide stream, keeps stdio's 8 KiB, so its unflushed output falls among a second descriptor's at other places, as it did before.
Test, expected to fail: `coalescing::a_program_that_catches_signals_cuts_its_blocks_as_on_a_pipe`.
A system call that bypasses the C library's functions is no barrier, and glibc's own last words, such as "double free", can precede held bytes. A kill from outside loses at most the held bytes more, as if it had come some milliseconds sooner.

**Cost.** A program that passes a barrier between any two blocks now writes 4 KiB at a time where it wrote 8. That was not measured.

Before [the ring](stdios-ring.md), on a quiet machine of 32 cores without LTO, `grep`, `cut` and `tr` took 14.3 to 16.0 times bash's time, `awk`, `sort` and `uniq` 2.3, and `rev` 1.5 to 2.0. With the joined writes of 9078b33a the first took 1.3 to 2.0.
