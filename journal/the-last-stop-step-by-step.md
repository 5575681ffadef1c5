# The last stop of a twin's move, step by step

**Problem.** Writes that meet the move of an unmodified program waited 12 to 35 ms at the 99th percentile, and the target is 5. It is still missed.

**Method.** Each step got a mark, as a system call that does not exist, and `perf` recorded the marks, the calls and the switches. The load was that of `scripts/bench-meeting`, with 5 moves a second.
The builds had no LTO, and ran on three cores of a machine with a load of 100 to 500. Four builds took turns, with 60 moves each. The figures are the **lower quartile and the median,** in ms.

| step | `de285743` | A | B | C | what it needs |
| --- | --- | --- | --- | --- | --- |
| Source: from the freeze until all is held | 0.47, 0.59 | 0.47, 0.53 | 0.51, 0.58 | 0.47, 0.59 | One stop, and a round trip to the node for a thread in a read |
| The search for readers of a clock | 0.06, 0.09 | 0.06, 0.09 | **0.04, 0.05** | 0.04, 0.04 | A read of each stack |
| Scanning and sending pages | 0.43, 0.70 | 0.39, 0.70 | 0.50, 0.69 | 0.46, 0.61 | The page tables |
| The warden's checks | 0.53, 0.62 | **0.45, 0.49** | 0.45, 0.49 | 0.42, 0.47 | |
| The twin's last reading, and the files | 0.40, 0.45 | 0.41, 0.45 | 0.44, 0.48 | 0.40, 0.46 | |
| The source's readings, beside the next three | 1.78, 2.18 | **1.63, 1.98** | **1.55, 1.87** | 1.46, 1.69 | Six stops of each thread, and an inventory |
| Target: files | 0.30, 0.34 | 0.29, 0.33 | 0.29, 0.34 | 0.29, 0.33 | |
| Descriptors and the last scripts | 0.96, 1.29 | **0.74, 0.83** | 0.71, 0.82 | 0.63, 0.77 | One stop |
| Taking the rooms away | 0.21, 0.25 | 0.20, 0.23 | 0.20, 0.26 | 0.20, 0.25 | Two stops |
| Inventory and notes | 0.83, 0.93 | **0.78, 0.87** | **0.72, 0.84** | 0.66, 0.74 | |
| Start times | 0.46, 0.51 | **0.05, 0.06** | 0.06, 0.06 | 0.06, 0.06 | One message |
| Until the node hears of it | 0.20, 0.27 | 0.19, 0.23 | 0.20, 0.25 | 0.18, 0.22 | |
| The commit | 0.99, 1.11 | 0.85, 0.98 | 0.96, 1.08 | 0.88, 1.01 | Four hops and a wake-up |
| Release | 0.27, 0.30 | 0.23, 0.28 | **0.17, 0.19** | 0.15, 0.17 | |
| **The whole freeze** | **7.77, 8.58** | 6.07, 6.84 | 6.16, 6.94 | **5.72, 6.67** | |
| From the writer's release until its write is read | 2.04, 2.39 | 1.83, 2.49 | 1.95, 2.44 | **1.42, 1.77** | 0.6, as any write |
| The first stop before the freeze | 4.22, 4.65 | 4.02, 4.31 | **3.89, 4.26** | 3.71, 4.25 | |
| The warden is deaf before that stop | 1.34, 1.48 | 1.33, 1.46 | **1.02, 1.14** | 0.96, 1.10 | |
| And in Python's checks | 2.22, 2.54 | 2.39, 2.62 | **1.29, 1.37** | 1.19, 1.34 | |

Bold figures are the steps that a build was meant to change. C changed nothing in the freeze, so its difference from B there is the noise.

## The changes

**A.**
- Each close of standard output waits for the node, and the twin and its warden closed that about eight times. A descriptor that is in its place now stays there, and a stage that has only its streams needs no script to open them.
- The covers of `/proc/PID/stat` are mounted in the rounds. Their server is sent the times in the last stop, and reads them when it is first asked.
- Usages and the news of stopped children are asked by one script. The target takes its inventory before it waits for the source's. Sessions are asked by `getsid`.

**B.**
- Only a process with several threads has its signals read before a release. A stack is read without zeroing 128 KiB first.
- The inventory reads no `fdinfo` of a stream, and no state of a held process. Default handlers are given ahead, which showed no gain.
- 7% of the writes (470 of 6,483) need the warden, since `wchan` still says zero when the node looks. So a warden that is busy stalls a program that runs.
  It had unmounted `tracefs`, which waits for every processor, and parsed all the machine's locks once for each mapping, which took up to 9 ms.

**C.** The first write on a new node had waited for the warden to identify its call. The output now carries its last caller, and the warden hands that thread's files over during the commit. This is one field of protocol 51.

No check was dropped, and nothing more is read before the stop than was.

## The whole

| `scripts/bench-meeting`, p99 in ms | before | after |
| --- | --- | --- |
| A quiet machine: `5f87f94b` and `6e6ecc01`, which has other changes too | 11.2, 13.4, 13.5 | 11.5, 9.1, 6.6 |
| The crowded cores, where other writes had 15 to 41: `de285743` and C | 67, 52, 47 | 58, 39, 58 |

For other programs, three turns of `scripts/bench-freeze` on the crowded cores showed nothing: CRIU's own time varied by a factor of two, and so did the medians.

| median freeze | `sleep` | Python | `xz -T2` | a shell with children | 100 MiB |
| --- | --- | --- | --- | --- | --- |
| before | 14.9, 11.1, 10.4 | 19.2, 14.3, 17.0 | 23.7, 22.7, 24.5 | 23.3, 17.3, 27.9 | 17.7, 12.2, 17.8 |
| after | 12.4, 10.3, 12.1 | 16.9, 17.0, 25.3 | 28.5, 23.6, 31.1 | 25.2, 15.3, 18.6 | 13.9, 12.5, 17.4 |

So two clusters were run side by side, one of each build, and moved the same program by turns, 40 times each and 20 at 100 MiB. Both then meet the same noise. It was done once.

| lower quartile, median and longest freeze | `de285743` | C |
| --- | --- | --- |
| `sleep` | 8.8, 9.9, 20.2 | 7.5, 9.6, 14.2 |
| Python | 8.8, 9.6, 32.9 | 8.1, 8.6, 14.1 |
| Python with eight more threads | 11.8, 12.6, 15.4 | 10.6, 11.2, 12.8 |
| A shell with three children | 12.9, 13.7, 31.8 | 9.0, 10.0, 15.0 |
| 100 MiB | 8.6, 9.4, 14.6 | 8.2, 8.4, 16.4 |

## What failed, and wrong guesses

- The stat server first read the pids as unsigned, which the codec writes differently. Five tests of start times found that before it was merged.
- Forks seemed to take 1.2 ms each. That was `perf`, whose events each child inherited. With events by processor they take 0.2.
- The tails of 20 to 50 ms were taken for waits for grace periods. Of those that were traced, most had compilers on the cores or the run queue full. A warden did wait for `/proc/locks` six times in 40 moves, for about 21 ms, and that is not mended.

## What stands in the way

No step has a third of the freeze. Three quarters of a warden's time in it is the kernel's, over some hundreds of calls on `/proc`, and the adopter doubles most of them. The p99 is about the median freeze and one write's way, so 5 ms needs a freeze of 4.
None of these was built:

- Asking whether a page is a file's costs 220 ns while its `struct page` is cold, and 10 without that question. It is about 0.4 ms for Python. Protecting the files' pages too would spare it, but leaves markers wherever they are reclaimed.
- Helpers could take both inventories beside the rest, for about 0.4 ms on idle cores.
- The early seal would spare two hops, but the program's own files decide how long a twin takes to finish.

## Pipelines against `5f87f94b`

The released binary has LTO and the one of `de285743` had none. Over bash's time, `scripts/bench-run` gave geometric means of 1.32 and 1.29 for text, 1.72 and 1.79 for everyday lines, and 6.90 and 7.00 for writes.
`run true` took 47.2 and 48.6 ms at the median. Python's 4 KiB writes in `scripts/bench-interfaces` were slower (19 and 14 MB/s, against 11 and 9), as were its connections, and `ps` and `kill` in `scripts/bench-commands` took 10 ms more.
Whether that is LTO or noise was not settled. System calls, which neither changes, rose by 4% for 46 starts, by 3% for a pipeline through the ring, and fell by 1% for writes of 4 KiB. Nothing was changed for that.
