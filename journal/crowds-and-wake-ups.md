# Crowds, wake-ups and a state that went twice

Date: 2027-01-08. Numbers: `driftline bench` on 32 virtual cores, without link-time optimisation, with the workloads cut to 6 to 12 s and their later moves brought forward.
Waits are the p99 of writes that meet a move, in ms. No run broke a promise. **Every target is still missed.**

**Problem.** [The last round](the-wait-at-a-move.md) left 2 ms on `pipelines.toml`, 3.9 on `storm.toml`, and 69 and 146 for the door and the shared pipe of `rebalance.toml`.
A temporary trace of each daemon's inputs, effects, system calls and sleeps showed where the time went.

## The roofline

| from the freeze until the process runs, with 64 KiB | at least | before | now |
| --- | --: | --: | --: |
| Bytes of state sent | 64 KiB | 128 KiB | 64 KiB |
| Hops: state and seal, prepared, commit | 3 | 5 to 7 | 3 |
| Wake-ups of a sleeping daemon | 0 | one a hop | 0, if a step comes within 0.5 ms |

A write that waited takes one more hop. The work is about 0.3 ms. In the traces a wake-up took 0.1 to 0.4 ms, and a daemon often lost its core to the one that it had woken, though most cores were idle.

## Each change by itself

One run a figure, on a quiet host. Runs of the same code differ by about a tenth.

| change | workload | without | with | kept |
| --- | --- | --- | --- | --- |
| The state goes once. The early seal had been sent by the function that repeats everything. | pipelines | 2.25; frozen 1.15 at the median | 1.90; 0.86 | yes |
| Both nodes spin between the steps | pipelines | 1.92 and 2.03 | 1.70 and 1.63, on no more CPU | yes |
| The same without yielding the core | pipelines | 2.03 | 2.52 | no |
| A window that began wary recovers | pipelines | 1.90; about 1,800 of 5,000 states stop after one packet | 2.03; about 600 | yes, for longer round trips, which were not measured |
| Five times the window and the credit | pipelines | 1.92 and 2.03 | 1.89 and 1.71 | no: a narrow network would pay |
| Eight times the budget | pipelines; storm | 1.92; 2.97 | 2.10; 2.98 | no |
| A round of sends stops for the socket, every 8 packets | storm | 3.62 | 3.07, in another session | yes, after 6 and one more each time |
| Waiting writers hear first | storm | 3.07 | 2.86 | yes |
| The target tells no peer that it is prepared | pipelines | 1.92 | 2.02 | no |
| A thread checks a crowd's hellos, on a noisy host | 200 readers of one pipe move | 150 | 13 | yes |
| No move begins while over 32 tasks are runnable | rebalance's door; storm | 97; 2.86 | 3.4; 2.24 | no: moves in the storm waited 1.1 s |

**The shared pipe.** When its holder changes, the nodes of 200 readers dial the new one. Each hello took 0.65 ms of its loop, and the stream ran at half its rate for 160 ms. The holder's questions crossed those dials with more, so a crowd is now asked 250 ms after a swap.
To rest between hellos gave 4.8 once and 142 once, and was dropped. What is left is the old holder, which is the standby, and answers late while it tells 200 nodes.

**The door.** 704 moves at once keep the whole machine busy for about 80 ms. So a node that finds the run queue full puts its move off by up to 0.5 s, once (`daemon/stagger.rs`).
That acts only where over 32 nodes, and more than its cores, share a machine. It gains nothing on machines of their own, and it lengthens the time in which a write counts as meeting a move.

## Old and new in turn

The host withheld so much CPU that **these show little.** The first row has the core-seconds that it took in each run.

| | old (`9392b410`) | new |
| --- | --- | --- |
| Withheld | 471, 62, 2 | 470, 130, 33 |
| pipelines | 4.61, 3.11, 2.06 | 6.36, 2.66, 1.87 |
| its median freeze | 1.59, 1.41, 0.98 | 1.05, 0.88, 0.71 |
| its cores | 8.6, 8.0, 5.8 | 11.1, 8.2, 7.0 |
| its moves, from due to running, p99 | 11, 7, 4 | 414, 362, 74 |
| storm | 367, 195, 4.9 | 1,204, 123, 26 |
| rebalance: pipes | 104, 2.5, 2.7 | 3.8, 2.4, 1.9 |
| door | 4,434, 45, 77 | 66, 27, 12 |
| shared pipe | 8,595, 109, 148 | 313, 126, 29 |
| real-processes, in the last pair only | 5.04 | 3.82 |

The storm may have become worse. Moves that were put off gathered at the end of their half second, so now only those of its first 100 ms are. That was not measured. Spinning on a full machine may have a part too.

## Why the targets are missed

- `pipelines.toml` would need under 1 ms, and writes that meet no move take 1.0 to 1.2. With each daemon pinned to a core it took 1.57, against 1.62.
- `storm.toml` uses 17 cores in these runs, and all its writes take 1.6 to 2.0 ms.
- A copy of the state before the freeze was not tried. The bench's state never changes while a process runs, so that would measure nothing real.

## What the changed timing found in the simulator

| seed | cause | |
| --- | --- | --- |
| 1939 | The last readers left while a grant with their FIFO's own reader was on its way. | The simulator is mended, and 4639 passes with that. |
| 1000000340 | A source that resumed after a pause asked a lost peer again, and a cut put the error off. | Fixed. |
| 3000000510 | An outbid copy outlived its inbox, and its tombstone closed a ring. | Fixed. |
| 3000000609 | [A starved node and a filter](bug-a-starved-node-reports-a-loss-late.md). | Pinned. |

## The stagger was taken out

`180de9c5` and `7adc136b` were reverted. They acted only where over 32 nodes share a machine, which is true of the benches and of no real cluster, so their gain at the door (77 to 12 ms) would have
flattered the figure and helped no user. In the same pair of runs `storm.toml` went from 4.9 to 26 ms, perhaps because of them. The figures above include the stagger.
