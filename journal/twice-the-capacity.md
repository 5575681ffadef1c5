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

## What was tried, and not kept

Four changes were measured together, and none apart:

- One scheduler for sockets and writes, in turn by user, with frozen processes first. Timers were no longer held back.
- A refusal of new moves once the next in the turnstile has waited 5 s.
- Small writes that wait in their lanes once a link is 16 KiB behind, so that receipts and moves pass them.
- Turns of 20 ms in the transport, and a run of 64 packets for an idle share.

The machine was far fuller by then, with a load average of about 230, and that alone made the old code collapse on one core. Those two runs were side by side. The two on the network came one after the other.

| | pipelines' records a second | longest standstill, s | frozen: p99, s | moves refused |
| --- | --: | --: | --: | --: |
| `twice-the-cores`: before, after | 287, 228 | 16.0, 22.4 | 7.9, 10.8 | 16, 317 |
| `twice-the-network`: before, after | 228, 173 | 27.7, 26.4 | 13.9, 13.4 | 0, 0 |

So they delivered a fifth to a quarter less, and shortened no standstill by much. The last two causes above are therefore not the whole of it. It was a wrong guess that they were, and what holds a stream for 26 s has not been traced.

## A share that heavy loss has cut

It is kept below one packet by pauses that follow the smoothed round trip, which itself needs many answers to fall. In `cargo xtask mesh-overload`, 1,300 and 1,956 of 2,600 pairs still wait 5 s after their readers have recovered, and the last for 16 and 25 s.

A share was made to start afresh, at an eighth of its resting size, when a round trip takes under an eighth of a usual one of over 0.4 s. With the two changes to the transport above, a test that no pair still waits then found 24.
That misses the target, and the rule was not tested alone, so it is not kept yet. What those 24 wait for has not been traced.

## The watchdog's abort

Its cause is not known, and no storm was run to repeat it. The watchdog now logs the kernel's `wchan` and stack of the loop, and then the loop's own stack.
One suspect is the bench's recorder, which calls `fallocate` and `mmap` on the loop: a wait for the file system's journal is neither a wait for a core nor a page fault, so it counts as a hang.

The scheduler, the fair queue and the shorter turns are commit 94331c60 and its parents, where the node's unit tests do not compile. The restart of a share alone is 034d04f8.
