# The steps of a move by a twin

A stage was frozen for 167 ms, of which CRIU took 38. The rest was the wardens' own: checks, `/proc/locks`, digests, forks, and starting the target's warden. A twin
takes CRIU's place, and would have gained little if that had stayed in the freeze.

## The order of a move

1. The core reserves room. The stage sends a *forerunner*, which starts a warden with its namespaces and FUSE files, and opens the tunnel.
2. Both wardens work out the digests of their copies of files. The twin is built, and gets memory and `$TMPDIR` in rounds. The warden's checks are made in those.
3. The core freezes the stage. The last stop repeats the checks only if the program has made a call that could change them.
4. The target reports the twin as restored once it has everything. From there on the move is as it was with CRIU, so the promises rest on the same commit.

A failure on the source goes on with CRIU in the same move. One on the target refuses that try, and the host asks again with the reason. The other design, in which the source
awaits the target's verdict through the tunnel, needs no second try but adds a round trip to every freeze. It was not built.

## What each step gained

`scripts/bench-meeting` with 5 moves a second, 30 to 40 moves each, on ten cores of a busy machine. Times are medians in ms from the freeze, by marks put into the code.

| | held | pages sent | state saved | twin finished | restored | arrived |
| --- | --: | --: | --: | --: | --: | --: |
| First working version | 0.9 | 2.2 | 4.9 | 7.1 | 8.5 | 11.3 |
| The pipes' copier forked ahead; fewer listings of threads and reads of `/proc`; no breakpoint for an absolute sleep | 0.5 | 1.2 | 3.4 | 5.2 | 6.8 | 8.8 |
| The last readings taken while the twin is finished; the old copy dropped 5 ms after the commit; settings asked in one batch | 0.6 | 1.1 | 3.5 | 3.5 | 5.4 | 7.0 |

The changes of one row were not timed apart, and the machine's load fell between the first two. The late drop shows by itself between the commit and the arrival: 1.14 ms became 0.76.
What is left is a chain of wake-ups, injected calls for the processor time on both nodes, and two inventories.

## Things that were not obvious

- **`/proc/locks` waits for a grace period,** 22 to 50 ms, unless it has just been read. Most programs map only files whose locks do not matter, and now need no reading. For the others a child keeps
  reading it during the move. Trying each lock with `flock` would be quick, but could fail another program's own try.
- **A warden that waits stalls a program that runs.** A released thread may need it once more, and so does the first write on a new node. Such a stall is in no figure of a freeze.
  So the warden waits until its threads are back in their calls, and unmounts nothing after a release.
- **A hold that is given up cut long writes short.** A hold is released and tried again after 25 ms. A thread whose write was being failed just then got a short count, and Python without buffers
  dropped the rest: 4 MB of 2 GB in `two_gigabytes_pass_through_moving_stages`. Rounds hold a program whose streams still flow, which made that common on a busy machine. The first guesses were a
  stale page and the core. Six copies of the case on two cores all had short writes before the fix, and none in 1,695 moves after it.
- **Reading `fdinfo` keeps a file open** for a moment after a running program has closed it, with its lock or its end of a pipe. It is now read only in a stop. This was suspected when a seeded
  program's output differed once, but CRIU's emptying of a pipe without a reader could explain that too.
- **Times do not show whether a file in `$TMPDIR` has changed,** since a write through a mapping sets none. Pieces are compared by digest. A large file is skipped only if inotify has reported nothing and it was
  neither mapped nor open for writing at both rounds. So one that is being appended to is read whole in the last stop. This replaced `tar` for CRIU's way too.

## Writes that meet a move

The aim was a p99 of 5 ms, from when a write is due until it is read. It was missed. Five runs of `scripts/bench-meeting`, of four builds on a shared machine, gave 24, 13, 131, 408 and 81 ms.
No freeze in them took more than 37. The fourth ran beside 24 other programs that moved without rest, and the fifth on two cores.

In the fifth, a warden that was blocked in the kernel was most often in `perf_event_open`, while another closed the machine's last event on the witness's tracepoint and waited for a grace period.
A program that needs its warden just then waits too. Keeping that tracepoint registered between moves has not been tried.

In `scripts/real-programs`, 191 of 205 moves went by a twin. The others were of `multiprocessing` (7), of `ffmpeg` with locked memory (6), and of a JVM that had a cgroup's file open.
Nine jobs gave bash's output, though `cargo` and the JVM moved fewer than three times. The run was ended before `xz`, `sort`, SQLite and Node.js had finished, and left NumPy out.

## Faults

`scripts/move-faults` stops a warden at each of its messages, and kills, pauses or cuts off either node there. In 330 cases no number was lost or repeated and no copy was left, and a program
was lost only with the node that had it.

## Not done

- A stage that has made a connection on its node is frozen once to find that out, and its second try builds a new twin while it is held.
- A stage with sockets that lead to itself goes by CRIU, since those are made by a child that borrows the program's pid.

## Where the last stop went, and fewer waits in it

Marks in the code timed each step of 24 moves of `scripts/bench-meeting`'s writer, on three cores of a machine with a load of about 70. The stage has two processes, as the adopter counts.

| step | ms |
| --- | --: |
| Holding the threads | 0.8 |
| Listing, scanning and sending pages | 0.7 |
| The warden's checks, and the twin's last reading | 0.9 |
| Finishing the twin. Beside it: the source's readings (2.7), and then the state's crossing (0.6) | 3.6 |
| Inventory, notes and start times on the target | 1.4 |
| From "restored" until the warden hears of the commit | 1.2 |
| Release | 0.3 |

A `ptrace` stop took 35 µs at the median, and 8 with both sides on one core, so most of it is the waking of two processors. The twin took about 10 of them one after another, and the readings 17.

The later runs had a load of 190 to 380, and their medians were mostly waits for a core. So the table has each step's *least* time in 9 to 24 moves.

| change | step | before | after |
| --- | --- | --: | --: |
| Threads take each step of a call or a script together | The source's readings | 1.70 | 0.88 |
| | Attaching to memory, in the first stop | 0.45 to 0.58 | 0.50 |
| | Reading the state, in the first stop | 1.23 to 1.31 | 1.13 to 1.36 |
| One last script for each process, and all at once | From the mappings to the handlers | 1.3 | 0.9 |
| The state crosses while the readings are taken | The target's wait for it | none: it came 0.2 before the twin was done | none |
| Neighbouring areas are scanned by one request | The scan | 0.21 | 0.27 |
| A child opens the machine's first perf event | The warden's longest deafness | 39 at the median of one run | 1.5 |
| The new copy waits for the old one's processes, and not for their namespaces | From `move`'s return until that end, in two moves of `sleep` | 27 and 16 | 8 and 6 |

The last row (`568a9d73`) was taken back. `the_wait_for_the_old_copy_is_reported_as_part_of_the_freeze` makes that wait long by keeping a namespace alive, so it failed every time, as an independent test found. The change needs another such test first.

The third and the fourth row gained nothing that could be seen here. The third keeps the state off the path now that the twin is done sooner.
Two runs of each build by turns, of 27 moves each, gave writes that meet a move a p99 of 53 and 57 ms before, and 31 and 22 after. Other writes had 6 to 8. **The median freeze did not differ:** 11 to 16 ms before, and 12 to 15 after.
Neither target of 5 ms has been shown. The least times of the steps add up to about 5.6 ms.

**Not tried.** Spinning for a stop halved its median in a small model, but without `sched_yield` it tripled the mean on busy cores. A twin could share its warden's core until its last script.
The commit's three hops are the core's. A stage that writes a shared file still waits, on one machine, until its old copy has freed its memory: 67 ms or more for `g++` under that load.

## Why a copy was slow on an idle link

600 MiB had once taken 62 s between two machines. A tunnel [sends packets of 1,024 bytes](bug-tcp-did-not-cross-a-wrong-mtu.md), which costs little only while the kernel or the card cuts them from larger ones.
That was turned off on loopback by `ip link set lo gso_max_segs 1`. Each figure is from one run, on three busy cores.

| MiB/s | with segmentation | without |
| --- | --: | --: |
| Plain TCP at the route's MTU | 2,354 | 1,852 |
| Plain TCP in packets of 1,024 bytes | 1,522 | 31 |
| A move of 600 MiB | 303 and 335 | 31 |

So the copy runs at the speed that such packets allow, and they are the likely cause. That has not been confirmed between machines. With segmentation, the time is spread over two sockets, TLS and the copies in and out of the program; no function had over 3% of the samples.

## Large packets for a move's tunnel

| option | outcome |
| --- | --- |
| The size of the largest datagram that has lately come from the source | Not built. A path may have narrowed since. |
| The source pads the forerunner to a full datagram, and the target dials with the size in which that came | Built in the commit "Copy a moving stage in packets as large as its link has just carried", and dropped. It needs no timer and no second try, but it takes UDP's word for TCP. |
| **The tunnel tests its own packets, and is dialled again with small ones if they vanish** | Chosen. Links over TCP already had that greeting, and dials already had a second way. It also serves CRIU, and programs with a large state. |

An independent test dropped only TCP's large packets, as one bad member of a bundle of paths would. With the second option every move then failed after 8.5 s, and froze its program for 5 s of those.

The test costs each tunnel one more round trip and a full packet each way. Behind a wrong MTU each move waits 0.2 to 0.7 s for the second dial; a stage runs meanwhile.

Three moves each of a stage of 300 MiB between two nodes on loopback, in MiB/s from the command's start to its end. The builds were of the test profile, on four cores of a machine with a load of about 100.

| MTU | segmentation | before | after |
| --: | --- | --: | --: |
| 65,536 | off | 37, 45, 45 | 704, 785, 947 |
| 9,000 | off | 44, 29, 30 | 800, 696, 394 |
| 1,500 | off | 38, 49, 43 | 65, 78, 43 |
| 65,536 | on | 703, 805, 939 | 894, 863, 779 |

Without segmentation the kernel's cost is by the packet, so Ethernet's usual size gains little. It has not been timed between machines.

The independent test then dropped TCP's packets above six sizes, from 1,400 to 40,000 bytes. All 13 moves went by a twin with equal memory, and no gap was longer than 0.04 s. It did not try paused or killed nodes, or IPv6.
**What got worse:** a path that narrows in the middle of a copy ends that tunnel after 4 s. In two such runs CRIU finished the move of 150 MiB in about 10 s, and froze the program for about 6 s of those. Nothing was lost.

## On a quiet machine

An EPYC VM with 32 cores, release builds without LTO, three runs in turn with `016e3fdf`. The host was busy in four of the six. The new build has the large packets, and [writes by the ring](writes-by-the-ring.md). Three runs cannot tell the worse p99 from that noise. Only the target for 1 GiB is met.

| ms | before | after | target |
| --- | --- | --- | --: |
| `scripts/bench-meeting 6 5`: writes that meet a move, p99 | 13, 10, 22 | 12, 35, 35 | 5 |
| The same, median | 0.96, 0.98, 0.97 | 0.81, 2.57, 0.89 | |
| `scripts/bench-freeze`: the median freeze of `sleep` | 7.7, 8.0, 10.2 | 7.3, 9.7, 8.2 | 5 |
| The same, at 1 GiB | 12.6, 11.7, 13.7 | 11.4, 10.9, 13.9 | 15 |
