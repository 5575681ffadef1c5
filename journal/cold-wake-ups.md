# What a write costs at half the peak

**Problem.** At `4e7d952f`, `tessel-half.toml` took 22.7 cores, and writes that met a move waited 664 ms at the 99th percentile. A program with no protocol but a sealed write, its receipt, witnesses and
handshakes (the *floor*) carried as many writes on the same machine with 7.3 cores and 0.38 ms.

## The roofline of a write

| | the least | at `23171e5a` |
| --- | --- | --- |
| Packets | 2: the write and its receipt | 3.3, with moves, mirrors, listeners and heartbeats |
| Wake-ups | 2, unless packets arrive together | 1.9 of the loop, and 0.4 of the heartbeat thread |
| System calls | 6: each side sends, waits and receives | about 10 |
| Copies | 4: seal, into the kernel, out of it, open | not counted |
| CPU | 145 µs, which is the floor's | 485 µs |

The counts are from `perf` on 300 nodes with the half's load on each, on ten busy cores, where more packets arrive together than on idle ones. The machine has no counter of cycles.

A node sleeps between any two events and thirty others use its core meanwhile, so it wakes with every cache cold. A function that stores one flag had 0.4% of all samples, which is 0.8 µs a turn.
Only waking and switching have more than about 3%.

## What was changed

- **The heap was put in huge pages** (`ecbdccc4`), for its first 12 MiB, so that a cold node walks fewer page tables. That was [taken out again](#huge-pages-were-not-worth-their-memory).
- **The socket's buffer grows with the roster,** so that each member may send 64 KiB unasked. Among 1,000 nodes a write of 8 KiB had needed a round trip for credit.
- **Idle links live longer in a large cluster,** up to two minutes, and eight are released a second. All nodes used to release hundreds at once, every 30 s.
  A run of under two minutes now sees no release at all, so it leaves their cost out. No longer run was made.
- **Healthy peers rest** in the mesh. Each sweep had read all the state of 560 peers, several times a second and for each new link, under the lock that the loop needs to open one.

## Measured

On 32 otherwise idle virtual cores, without link-time optimisation, with 10 s of warm-up and 12 s measured. **One run each,** in this order. None broke a promise.
*Withheld* is the core-seconds for which the machine waited for its host. It differs so much that the waits of two rows say little.

| `tessel-half.toml` | withheld | meeting a move, p50 / p99 in ms | all writes, p99 | cores | GiB | packets a second |
| --- | --: | --- | --: | --: | --: | --: |
| Before | 202 | 9.7 / 664 | 303 | 22.7 | 7.5 | 174,000 |
| All four changes | 210 | 0.91 / 12.4 | 10.7 | 20.6 | 9.7 | 162,000 |
| All but the huge pages | 68 | 0.44 / 4.8 | 3.3 | 21.8 | 7.3 | 162,000 |
| All but the larger socket | 5 | 0.35 / 3.5 | 2.4 | 19.1 | 9.7 | 174,000 |
| The floor | 1 | | 0.38 | 7.3 | 0.7 | |

With all four, `tessel-peak.toml` opened in 63 s, completed every move and broke no promise. It does not fit: 30.2 cores, 21.1 GiB and a wait of 16.7 s, where the floor had 17.0 cores and 0.61 ms.

Each change by itself:

- Huge pages save 5 to 12% of the CPU above, and cost 2.4 MiB a node. Side by side on 30 nodes of a busy machine they saved 20%, 6%, -6%, 2% and 2%.
- The larger socket saves 7% of the packets. No gain in the wait or the CPU was shown.
- Resting peers and the life of links were not measured apart. In two profiles with about 250 peers a node, the sweep fell from 27% of the heartbeat thread to 9%.

## Tried and left

- **Code in huge pages,** by aligning the binary's segments. The kernel mapped it so only in some runs, no gain was shown, and it weakens address randomisation.
- **A wrong guess:** that huge pages would end the cold misses. The function that stores one flag has the same share with them.

## Huge pages were not worth their memory

They raised `pipelines.toml` from 1.02 to 1.59 GB, and `campaigns::nothing_piles_up` failed once, with 48 MB early and 61 late. A heap then grew in steps of 2 MiB and was never trimmed below 16, so that is one step on each of six of its twelve nodes.
That run was not traced. But the same load without them, for four times as long, shows no leak: after the first 5 s it stayed between 31 and 41 MB, and it ended at 36.

## Fewer misses

A test program that sleeps for 6 ms and then follows pointers pays 170 ns for each line of a page that it has touched, and 390 ns for each new page. On the core that it last had, those are 130 and 310 ns.
A turn of the loop takes about 130 µs, and a write takes 3.1 turns. The profile has no peak: its busiest instructions in the daemon are single loads, each worth about one such miss a turn.
The same 60 nodes took 0.7 cores alone on three, and 1.4 beside three other clusters on ten.

Of a write's 2.7 packets, 1.8 are writes and receipts, 0.24 keep standbys, 0.14 hand a shared pipe's bytes out, 0.14 are bare acknowledgements, and 0.04 are pings. Moves, openings and the listener have most of the rest.

Each variant ran as its own cluster of 60 nodes with the half's load on each, side by side on the same ten cores, once or twice. Two clusters of one binary differed by 0.2%. Each variant needs a file of its own, or those that share one keep each other's code warm.
In the second run the kernel had put some of one binary's code in huge pages, so 3% there says little.

| | CPU | |
| --- | --: | --- |
| Other threads' news is looked for only after a wake-up. Keys are expanded when used. A small frame takes one allocation, and empty tables are not searched | -10%, -5% | Kept. Not measured apart |
| Beyond that, a channel's only packet, a schedule's only peer and the next timer lie inline. A peer has room for a trial only while it has one | +2% | Kept, for the allocations that it saves each peer. No gain in CPU was shown |
| Prefetches of the daemon's state, its stack, a peer's tables and a stream's | -2%, -3% | Left: the commit "Prefetch what a cold node is about to use", which the next takes back |
| Huge pages for all of the heap | -5% | Left |
| mimalloc; larger caches in glibc's allocator | +1%; +1% | Left |

**A wrong guess:** that prefetching would hide most misses. It makes the test program six times as fast, but each line still costs 50 ns, used or not, and most of the daemon's misses follow from the one before.

`0dfb661d`, which has huge pages and no resting peers, then took turns with all that was kept. The machine and the times are as above, and the host withheld 1 to 16 core-seconds. No run broke a promise, and every move completed.

| `tessel-half.toml` | meeting a move, p99 in ms | cores | GiB | opening, s |
| --- | --- | --- | --: | --- |
| `0dfb661d` | 6.3, 3.3, 3.7 | 23.9, 23.3, 23.1 | 9.8 | 27, 27, 25 |
| After | 3.5, 3.1, 2.9 | 23.6, 23.1, 22.9 | 6.4 | 27, 25, 25 |

So these changes only make up for the huge pages, in two thirds of the memory. **Another wrong guess:** that resting peers had taken the wait from 664 to 12 ms. On a calm host the tree without them has 3 to 6 ms.

## What is left

Every target of the half and the peak is missed. The half was to wait 2 ms with 1.3 times the floor's CPU, and the peak to take 1.2 times and 12 GiB.
These are one run each, of 15 s, on a host that withheld under a core-second. None broke a promise, and every move completed. The floor's waits are of all its writes.

| `22f4a081` | meeting a move, p99 in ms | its target | cores | GiB | opening, s |
| --- | --: | --: | --: | --: | --: |
| The floor at the half, twice | 0.35, 0.30 | | 6.6, 5.9 | 0.7 | |
| The half, with four times the moves | 5.9 | 5 | 25.4 | 6.8 | 25 |
| The half, with a kill every 5 s, for untouched streams | 125 | 5 | 25.9 | 6.5 | 23 |
| The floor at the peak | 0.42 | | 13.6 | 1.3 | |
| `tessel-peak.toml` | 18,310 | 5 | 32.0 | 16.2 | 60 |

**Cold wake-ups.** They are why the half takes over three times the floor's CPU, and so why the peak does not fit. Three turns for each write are the least while each node is a process and each write has a receipt. On 300 nodes, sending, receiving and waiting take 29% of the CPU, the allocator 5%, and the heartbeat thread 8%, with 20 wake-ups a second on each node.
The core still ticks four times a second, and looks at every stream once a second, for 2%.

**Handshakes** take a third of the opening, and their curve arithmetic alone about 0.7 ms a pair. The X25519 of `aws-lc-rs` takes 20 µs where ours takes 46, which would save 0.25 ms of that.
It was left, as a second library of cryptography that adds about 90 core-seconds to each build.

**Memory.** Among 250 nodes a peer took about 5 KB before these changes, a quarter of it for keys and a quarter in the mesh. At the peak a node has 690 peers and the entries of 2,000 members.
Another 1.3 MB of each node lie outside its heap, and what a burst has freed is kept for up to 30 s.

**A death** gives every node work at the same moment, and the half has about six cores to spare. That is the likely cause of its 125 ms, which were not traced.
In the 6 s round two kills among 100 nodes on busy cores, each spent 3.4 ms deriving keys for heartbeats, 3.3 ms in the mesh's timers, and 0.8 ms looking for the dead node's streams.

## Resting peers and the simulator's seeds

Fewer sweeps change the timing of every random run, and so moved two of the tests' fixed seeds onto older bugs. Resting peers were out of the tree until those had been traced.
Seed 23000000202 was [a filter that gives way to a wrong MTU](bug-a-fault-that-changes-puts-an-error-off.md), and 3621 [a standby without readers](bug-a-standby-without-readers-outbids-one-with-them.md). Both are fixed.
