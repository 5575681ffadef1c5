# Twice the capacity

Date: 2027-01-10.

**Problem.** No run said whether an overloaded cluster serves all its streams. A wait that is counted from the arrival grows with any backlog, so it cannot tell a slow stream from a starved one.

## The oracle

`scripts/campaigns overload/twice` offers at least twice what one core, or links of 2 Mbit/s, can carry, for two minutes. The report's `overload.standstill` counts only the time in which a write was due,
the reader was asking, and the stream delivered nothing. `overload.surge` has the pace and the recovery. Its unit tests run a plain queue through it, and servers that slow down or stay slow.

The runs below are short forms: a surge of 20 s in 30 s, seed 1, one run each, without link-time optimisation, on cores that compilers shared. They end before the backlog does, so they say nothing of recovery.
The campaigns themselves have not been run.

| `93ff0a8e` | load | pace | longest standstill, s | moves, due to running: p99, s | frozen: p99, s | a door's first reply: p50, s |
| --- | --: | --: | --: | --: | --: | --: |
| `twice-the-cores`, 10 times its rates | 2.2 | 0.86 | **6.0** | 4.0 | 1.7 | 34.5 |
| the same, 25 times | 5.9 | **0.79** | **6.9**, and a backlog that outlasted the drain | 32.9 | 2.2 | never |
| `twice-the-network`, 10 times | 3.3 | 0.89 | **26.2** | 14.4 | 10.0 | 2.5 |

No node was lost in any.

## Why some wait while others flow

The first two follow from those figures and the code. The others were found by reading.

- A move waits for its place in the turnstile, which is first come, first served and refuses nothing. At 25 times the rates a move was frozen for 2 s, and had waited for 30.
- A door lets in eight connections for each round of its node, however many wait, and never refuses one. So they wait for as long as the overload lasts.
- A node admits writes by how far behind its *reading* is. When the network is what is short, the queue therefore forms on the links. There receipts and the steps of moves stand behind every small write,
  and a large write gets one chunk for each 64 KiB of small ones.
- A peer's turn in the transport lasts for 64 KiB, which on a link of 2 Mbit/s makes a round of 15 peers last for seconds.

## The watchdog's abort

Its cause is not known, and no storm was run to repeat it. The watchdog now logs the kernel's `wchan` and stack of the loop, and then the loop's own stack.
One suspect is the bench's recorder, which calls `fallocate` and `mmap` on the loop: a wait for the file system's journal is neither a wait for a core nor a page fault, so it counts as a hang.
