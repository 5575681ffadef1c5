# Larger writes from stdio

**Problem.** Each write costs a round trip, and stdio made one for every 8 KiB, or for every 16 bytes of a wide stream. Text pipelines took 6 to 8 times bash's time, and `rev` over 100.

**Choice.** The preloaded library patches glibc's tables of stream functions. stdio cuts its blocks at 4 KiB, as for a kernel pipe, and the library holds the blocks of a fast producer and writes them together.
So whenever the held bytes are written, exactly what a pipe would have got is out. That happens before any system call that is not known to be private, after 10 ms of processor time, and on a crash.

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
| Hold them for programs with threads | Not built. A thread that had to flush another's bytes could wait for a reader that waits for it. |
| Send the blocks through a second, kernel pipe | Not built. It needs no list and no signals, but a `write(2)` would return unsaved. |
| Hold up to 512 KiB or 1 MiB, in place of 256 KiB | No gain: medians of 1.21 and 1.26 s against 1.26, in four turns with the dev profile. |
| Turn holding off at `popen`, and go back to 8 KiB | Failed the comparison with bash: the child's line came at another place. |

## Two wrong answers of the first version

**Blocks of another size.** A FUSE stream gave 64 KiB as its `st_blksize`, to save round trips. So stdio cut its blocks at 8 KiB and Python at 64, where a pipe has them cut at 4 and 8, and unflushed output fell among
stderr's or a child's at other places. The library corrected that only for programs whose blocks it held. A stream now gives 4 KiB, as a pipe does, which reaches static programs and Python too.
That doubles the round trips of stdio in programs with threads or handlers, and multiplied Python's by eight.

**Calls that passed no barrier.** The barriers were a list of about 150 functions of the C library. A raw `write` and glibc's own "double free" overtook held bytes, and a raw exit lost them.

| option | outcome |
| --- | --- |
| Hold nothing in a program whose code has a system call's two bytes | They are in `grep`, `libm`, `libpcre2` and `libacl`, in the middle of other instructions. It also misses code that is made at run time, and glibc's inner calls. |
| A seccomp filter that traps | It cannot be removed, and children inherit it. |
| Syscall user dispatch | **Chosen.** While output may be held, the kernel raises `SIGSYS` for every call. A short list is private, a few write what is held first, and any other ends the holding and is made again. |

Dispatch had been ruled out because a move injects calls. But it obeys one byte of the program's memory, so the warden lifts it while it holds the program, and sets it again on whichever node releases that (`warden/traps.rs`).
`ptrace` can do the same, but only since Linux 6.4. A thread that stops between a caught call and its handler looks as if the call had returned its own number, so it first takes the signal.
Nothing is held in a program that can write to shared memory, or that a debugger traces. One that makes an unlisted call between any two blocks writes 4 KiB at a time.

## Python and `sort`

With a pipe's blocks, a job of Python's `csv` took 2.3 times bash's time, and one that sorts 80 MB 2.0 times (one run each, on ten cores of a busy machine).

| option | outcome |
| --- | --- |
| Give Python a large block again if its stderr is another stream | Not built. A child's output would still come at another place. |
| Hold any large `write` of Python's | Not built. `os.write` and a flush look the same, and would return unsaved. |
| Replace the `write` and `flush` of Python's buffered writer, and hold only the first `write(2)` that the former makes | **Chosen.** The interpreter installs them, by a pending call, once a program has written eight blocks. |
| Hold under any of Python's handlers, as they only take a note | Only `SIGINT`'s is allowed, which every Python has. A timeout by `SIGALRM` would wait for a stalled reader. |
| Trap the calls of every thread, for `sort` | Not built. Each `futex` would be caught, and a thread that blocks `SIGSYS` would die of it. |
| Know GNU `sort`, and hold its blocks with no trap | **Chosen.** All that it reads and writes passes the hooks in stdio. A crash of its own loses what is held, as a kill does. |

Python with threads, as after `import numpy`, still writes 8 KiB at a time. And a `KeyboardInterrupt` waits for a stalled reader, since Python has been told that the held bytes were taken.
Expected to fail: `coalescing::python_acts_on_an_interrupt_while_its_reader_stalls`.

## Writing while the program computes

Text pipelines still took twice bash's time. By a trace of `base64`, making 256 KiB took 320 µs and saving them 375: 45 to copy them out of FUSE, 190 to seal and send five packets with one wait for the receiver's consent,
45 at the receiver, and the rest in wake-ups and checks. The two times added up, where on a pipe they overlap. Even a save that cost only its copies and its cipher would have left such a stage at about 1.5 times.

| option | outcome |
| --- | --- |
| Let the node answer the write of held blocks at once, and wait for the saving at the next barrier | Not built. A `write(2)` would return unsaved. |
| A thread of the library's makes that write, from a second buffer | **Chosen.** It starts only after a few hundred KiB, and the trap ends it before any call that could notice it, such as `unshare`. `/proc` shows it. |

`scripts/bench-jobs` on ten cores of a busy machine, without LTO. Each figure is the median of three runs, in ms. Bash's own times varied by half, so these are not given as ratios.

| | one buffer of 256 KiB | two of 128 KiB | two of 256 KiB (chosen) |
| --- | --: | --: | --: |
| grep, cut, tr | 802 | 626 | 609 |
| The same, with a round trip of 300 µs | 1,101 | 787 | 643 |
| grep, sed, cut, tr | 846 | 692 | 634 |
| base64 and back | 1,140 | 1,090 | 932 |
| seq, paste, fold | 1,559 | 1,093 | 965 |

## What remains: a kill from outside

A signal that kills the program loses what is held: at most 512 KiB that it never flushed, from about its last 20 ms of running. Since the first of those blocks it has written nothing, signalled nobody and given up no lock.
So its output and all its effects are those of the same kill under bash, that much sooner. Only its *input* shows otherwise, to somebody who shares that: it has read on. Under bash a killed filter loses input too, but only a buffer or two.
Expected to fail: `coalescing::a_killed_program_has_written_as_much_for_its_input_as_on_a_pipe`.

Any larger buffer in the program has this, and `SIGKILL` runs no code of ours. None of the ways round it was built:

- *Write before each read.* A filter reads once for each block, so nothing would be joined.
- *Catch the signals that can be caught.* The handler's write may wait for a stalled reader or a partition, so Ctrl-C would no longer end the program. With a deadline, the bytes are lost as now. `SIGKILL` stays either way.
- *Send the blocks through a kernel pipe.* A `write(2)` would then return unsaved, which is what `--buffered-writes` offers.
- *Keep them in memory that the node shares,* and write them after the death. The kernel tells the parent at once, so the stage would act on while those bytes were unsaved, and a crash of the node would still lose them.
  That would make the loss much rarer, at the price of a shared mapping in each such program.
