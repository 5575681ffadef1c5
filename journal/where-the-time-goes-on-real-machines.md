# Where the time goes at the peak, on real machines

**The question.** [One machine](where-the-time-goes.md) is short of cores at the peak. Where does the time go with cores to spare and a real network?

`tessel-peak.toml` ran three times, whole and with no fault made, on 32 virtual machines of 8 cores. The bench had one more. They are joined by tunnels with an MTU of 9,000, which use the machines' own cores. The hosts differ, and were shared.
The builds had no LTO or profile. The first was a draft of [the cure for slow machines](a-slow-machine-is-held-down.md) that acts at this size as it does now, and the others were that cure as it landed. A sampler on each machine read the kernel's counters and counted packets, for under 1% of its CPU.

**Only the first run kept every promise.** The tables are of that run, and [the other two](#the-other-two-runs) were worse.

## The table

| | start | opening | load | drain |
| --- | --: | --: | --: | --: |
| Half, 90% and the last of the machines had finished, s | 2.4, 2.4, 2.4 | 15.5, 15.6, 15.6 | 120, 120, 120 | 2.7, 2.7, 3.5 |
| The whole phase, s | 5.6 | 15.6 | 120 | 3.7 |
| The limit, s | 1 | 1.8; this code's CPU needs 10.5 | 120 | 0.1; this code's CPU needs 1.6 |
| Of all 256 cores' time, %: computing, in user space | 5 | 40 | 17 | 18 |
| In the kernel, with its sending and receiving | 10 | 31 | 27 | 25 |
| Waiting for the disk | 0.3 | 0.0 | 0.0 | 0.0 |
| Withheld by the hosts | 1 | 4 | 2 | 2 |
| Idle | 84 | 25 | 54 | 55 |
| The same time by thread, %: the nodes' main loops and the bench's agent | 5.5 | 44 | 22 | 23 |
| Heartbeat threads | 1.9 | 8.2 | 1.4 | 2.8 |
| Sending and receiving in the tunnel | 1.9 | 8.2 | 8.4 | 7.3 |
| The virtual machine's own services and kernel workers | 3.5 | 12 | 14 | 11 |
| Of a machine's 63 loops, how many waited for a core | 0.1 | 31 | 1.1 | 10 |
| Packets a second into a machine | 1,800 | 22,800 | 12,700 | 18,600 |

The opening's shares are of its first 14.1 s, by when 90% of the machines had taken 99% of their processes. The others are of the whole phase. The counters are read once a second, so the short phases are rough. The nodes' own sending is not told apart from their other time in the kernel.

A machine had *started* when its last node's heartbeat thread ran, *opened* at its last placement, and *drained* at its last exit. The load runs by the clock.

**How the limits were counted.**

- The start's is its own CPU, 15% of 5.6 s.
- The opening's is the cryptography of its first contacts, which is 14 s of 32 cores on one machine, spread over 256. All the CPU that it took here would fill them for 10.5 s.
- The drain's is five stages that end in turn, at a round trip each, rounded up. It took 44% of the cores for 3.7 s.
- A write needs half a round trip, and a freeze one. The network's own round trip was 2.3 ms, and 23 at the 99th percentile.

| ms | typical | slowest 1% | limit, typical |
| --- | --: | --: | --: |
| All writes | 1.5 | 45 | 1.2 |
| Writes that meet a move | 2.8 | **4,489** | 1.2 |
| Those in `short`, `services`, `logs` and `front-door` | 1.3 to 3.9 | 18 to 33 | |
| In `analysis`; in `queues` | 2.0; 12 | 48; 95 | |
| In `build` | 3.1 | 4,579 | |
| A move's freeze | 7.3 | 84 | 2.3 |
| A move, from due to running | 21 | 153 | |

All 12.1 million writes were saved and all 59,995 moves completed, on 55 cores and 17 GiB. The machines' clocks were known to within 0.9 ms as a rule, but in 1% of the samples only to within 0.6 s.

## Why the last were last

- **The start** has no tail among the machines. Its other 3.2 s were mostly idle, between the nodes' starting and the bench's first launch. What they waited for was not traced.
- **The opening is busy,** with half of each machine's loops waiting for a core, although a quarter of the time was idle. Its last 1% of placements took 1.5 s, with 78% idle. Those ended on all machines together, so they waited for others.
  The slowest host withheld 29% of its machine then. The tunnel of the bench's own machine was 85% busy through the opening, so the bench is near a limit too.
- **Under load the machines mostly wait,** for a packet or a timer. The slowest writes that meet a move are nearly all in `build`. As on one machine, that is probably the backlog of its busiest pipeline: a stage has one write in flight, so a round trip of 2.3 ms bounds its rate, whatever the cores.
- **The drain's** last three machines ended 0.8 s after the rest. None was among those whose hosts withheld most, and one of them was among the last in all three runs, so they probably have that pipeline.

**What stands in the way.** A machine's one tunnel thread is two thirds busy in the calm, and is the first thing to fill. A typical write is within 1.3 times the limit, a freeze 3.2 times, and the opening 8.7 times.

## The other two runs

| | first | second | third |
| --- | --: | --: | --: |
| The most that a host withheld under load, % | 27 | 31 | 29 |
| Machines with over 20% withheld | 1 | 2 | 3 |
| Opening; drain, s | 15.6; 3.7 | 20.2; 22.0 | 14.7; 17.9 |
| All writes, typical and slowest 1%, ms | 1.5; 45 | 1.7; 226 | 2.3; 374 |
| Writes that meet a move, slowest 1%, s | 4.5 | 37 | 31 |
| Living nodes given up | 0 | 0 | 0 |
| **Violations** | 0 | **6,826** | **2,261** |

Those that were shown came in the drain, where 400,000 streams close at once, but for the move below.

- In the second run the machine with the slowest host was deaf for 8 s of that, and streams stood for 16 s. That made 6,820 hangs, and 5 errors had no cause.
- In the third none was deaf. One machine with a slow host was overloaded for 5 s, and then took over 5 s more to clear its backlog, with idle cores. The checker excuses only the first part.
  Whether the transport's shrunken budget or the new sparing of silent peers slows that recovery is not known.
- **One move of the second run "completed, but the process did not run there".** The checker says that whenever the target's record of the start is later than the answer, with no slack for clocks, and two machines' clocks were at least 2.2 ms apart at some time in that run. So it may be the clocks. The history was not kept, so that is not known.

An earlier run, with four of the cure's five changes, had 8 hangs of just over 5 s, while one host withheld five cores.
