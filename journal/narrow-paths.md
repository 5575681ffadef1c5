# Small writes on a narrow path

Date: 2027-01-05. Commits: `ea7efef`, `7a8ad3c`. Numbers: `driftline-lab bench workloads/faults/narrow-links.toml --seed N`, for N from 9101 to 9109.

## The problem

Since [links learnt to yield](links-under-the-mesh.md#few-links-on-a-narrow-path), the longest wait in that workload had gone from under 4 s to half a minute, moves were refused, and some runs broke promise 14.

The first guess was that the rule was unfair: a small window yielded to delay and a large one did not. That was the smaller part. A link gave way for only 10 s. Then BBR had it again and
overran the queue, and every link of that node fell to its least pace, over and over.

Each row has the longest wait of each run, in seconds. Up to ten runs shared four cores of a busy machine, and the spread is wide.

| | longest waits | moves refused | runs that broke a promise |
| --- | --- | --: | --: |
| before | 26, 28, 32, 45, 50 | 11 | 2 |
| each packet that has queued takes a share off the window, and every window gains the same in a second | 16, 46, 78 | 8 | 1 |
| and a link gives way for as long as there is a queue | 3.4, 5.9, 8.1 | 0 | 0 |
| and an unused window does not grow, in three variants | 5.5 to 20, in nine runs | 1 | 0 |
| instead, packets that were lost together count as one loss, and windows grow faster | 4.0, 4.1, 5.3, 5.4, 9.7, 10, 11, 12, 16 | 0 | 0 |
| the same, and a window begins at four packets | 5.5, 13, 19 | 0 | 0 |
| **instead, an unused window does not grow, and a congested node paces a quiet link before its first large frame** | 2.9, 3.6, 4.4, 5.1, 6.4, 7.3, 8.1, 32 | 0 | 0 |

The last was kept. `ss` had shown why it is needed: BBR's window grows without bound on a link that sends little, so a large frame put 220 KB into the kernel at once, and small frames waited behind it.

**It is still worse than under 4 s.** The run of 32 s, with seed 9108, was not explained. That seed took 7.3 and 8.1 s when it was run again, and 50 s before. One of its nodes has three large transfers at once.

## A write that was sent twice

A writer that had moved sent all its unsaved writes right behind its attach, though the inbox might have them. The answer to an attach now says how far the inbox has got, and a write that fills the window waits for it.
That costs such a write one round trip. With the new windows, `a_large_write_and_a_move_share_a_narrow_link` takes 83 s, and took 114.

## A move that was refused for slowness

A sealed move was doubted after 3 s without a frame, even if the mesh had nothing against the other node, and the doubt ended in a refusal. Now it is doubted only if that node is suspected or out of step, which it is once
frames have been stuck for a second. Otherwise the mesh guarantees that they are on their way. A link so slow that nothing is acknowledged for a second, or a queue that drops every probe for as long, can still have a move refused.

Once links began on datagrams, 110 of two million seeds had a move refused with no fault, nearly all at a loss of 10%. A process with a loss waiting gave its target only 200 ms, and two or three lost packets take
that long. A target that the mesh has nothing against now gets 2.2 s, and 109 of those seeds pass. Never to call such a move off did no better, and would keep the process from hearing of its loss.
