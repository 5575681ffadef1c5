# Twins, jobs and services on separate machines

**Question.** Every test of the twin, of carried connections, of jobs and of services has run on one kernel. There all nodes share their clocks, their vDSO,
their device and inode numbers and their page cache, and a dead node's connections are always closed for it. Do moves still give bash's output, and still go by twin,
when none of that holds? And is a machine that falls silent in mid-move reported within 5 s? Four machines are the fewest that leave a caller, a source, a target and a survivor.

Status: two bugs were fixed. The rest is [open](#open).

The machines were VMs of 4 cores (AMD EPYC, Linux 7.3), joined by tunnels with a round trip of 2 ms and about 77 MB/s. Each ran a node, and three a member of the arbiter.
No path was shared. The builds were for release, without LTO, from just before `54d37f33` up to the throttle of `8b8bea7c`. Each figure is from one run.

## Outputs and freezes

Fourteen lines ran under `--churn 10`, as root and, but for the clocks, as an ordinary user: `gzip`, `sed` and `awk`, `xz -T3`, a `sort` that spills, shells with children, `timeout`, and Python with a dictionary, threads,
a pool, sleeps, clocks, its own TCP connections and a heap of 1 GiB. All gave bash's output but the one that reads clocks. Root's `sort` line was cut off after 40 s, as `rev` and `sort` pay a round trip for each small
block; the user's was given longer, and took 79 s.

Of 5,960 moves, those under faults included, 5,931 went by twin.

| why CRIU | moves |
| --- | --- |
| The first process had just exited | 15 |
| A deleted file was mapped: every move of `multiprocessing.Pool`, which froze for about 0.7 s | 10 |
| The tunnel ended, in the runs with faults | 4 |

| program | freeze | the whole move |
| --- | --- | --- |
| A busy Python, by its own clock | 17 ms at the median of 22, and 23 ms at most | |
| The same, with a round trip of 22 ms | 55 to 60 ms | |
| A quiet heap of 1 GiB | No step of 10 ms took over 13 ms | 17 s |
| 1 GiB, with 3,000 random writes in each such step | 1.5 s, after 35 s of throttling | 52 s |
| The same, with `8b8bea7c` | 2.8 s, after 19 s of throttling | 36 s |
| 1 GiB that was still being filled, on a link that other moves shared, before `8b8bea7c` | 9.8 s | |

The freeze that `run --verbose` prints spans two wall clocks. One `md5sum` showed 0 ms in one direction and 32 to 44 ms in the other, so it is of no use for short freezes.

`seq 3000000 | sed s/1/x/ | md5sum` took 1.1 s, and 8.3 s with `DRIFTLINE_COALESCE=0`.

## Faults

Six pipelines that moved all the time, two jobs and the clients of two or three services ran through 13 faults: four losses of power, four pauses of 2 to 15 s, and five cuts, of which one was one-way and one had a way round.
Six of the eight programs also sent the number of every third step to an observer, by UDP.

Of 213 runs, 182 gave the whole output, and 31 gave a prefix and an error. `run` and `attach` reported each loss within 4.7 s of the fault. No step was reported twice, and no client got a wrong byte or a clean end.
A job outlived its caller's machine. The services were back 14 s after all four machines had been started again from a loss of power.

## The raw clock ran backwards

`CLOCK_MONOTONIC_RAW` went back in 4 of 16 moves, by up to 40 ms. A time namespace has one offset for that and `CLOCK_MONOTONIC`, but they were 170 to 224 ms apart, by machine. NTP draws them further apart for as long as a machine is up.

| option | why not |
| --- | --- |
| Raise the offset until neither goes back | The monotonic clock of every program would jump ahead, and its timeouts end early. At 30 ppm a month makes 78 s. |
| Wait on the target | For as long. |
| **Carry the raw clock's lead, and let the preloaded library show it** | Chosen. It went back in none of 30 moves. |

These were compared by reasoning. One kernel cannot show the fault, so `preload::tests::a_program_sees_the_raw_clock_of_the_machine_that_it_came_from` covers only the library's half.
Programs that the library does not reach came [later](bug-the-raw-clock-jumped.md).

## `balance` left a machine idle

Fourteen busy stages settled at 6, 5, 3 and 0, twice. The first guess was that cloned VMs had one boot id, and so seemed to share cores; they had not. The idle machine had many of a service's workers. One that waits for a connection has no pid,
and nor has a keeper or an anchor. They were never measured, and so counted as a busy core for ever, in the placement of stages too. Now they are measured, as using nothing.
`balancing::idle_workers_are_not_taken_for_load` failed before that and passes after. The fix has not run on separate machines.

## Slow links

`move` said that the source "did not answer within 60s" when 750 MiB crossed at 100 Mbit/s, and the move then completed. Now it asks the source every 30 s whether it is there, and waits for as long as it is.
A move of 67 s on a loopback of 17 Mbit/s showed that. It has no test, which would take a minute.

The throttling of a hot heap was [changed again](twins.md#throttling).

## Open

None of these has a test that is expected to fail.

- Six removed jobs were listed again. Four had a keeper on a node that was cut off or paused, and three of those came back as failed after they had succeeded. Two were removed just after a loss of power;
  `ac3e7a54` came later, and was not run here.
