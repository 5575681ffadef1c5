# A node's memory at the peak

**Problem.** The peak took 16.9 GiB, which is 8.7 MiB a node. The target is 12 GiB.

## What it was

From `smaps` of 16 of the 2,000 nodes, at de285743:

| | KiB |
| --- | --: |
| The heap's huge pages: three in every node | 6,144 |
| The heap before them | 530 to 800 |
| The arena of the arbiter's client | 460 to 1,670 |
| The heartbeat thread's arena | 220 to 800 |
| Buffers for datagrams that come together | 230 to 450 |
| Stacks, statics and the history's window | about 520 |

The arbiter's arena was larger the later a node had joined: it held what was left of decoding the whole roster. Nothing was ever given back, since a trim would have split the huge pages.
By `heaptrack`, a node among 600 had 4.0 MiB allocated at the height of the opening, and 2.6 later. Among 120 it had 2.4, of which holders took 250 KiB, references 220, the host's processes 190 and seats 90. A channel's slot takes 880 bytes.

## The options

| | |
| --- | --- |
| No huge pages | It costs [3.6% of the loop's CPU](the-peak-fits.md). |
| Collapse each page once it is full | [That starved nodes](the-peak-fits.md#what-failed). |
| **Two huge pages, and small ones after them** | Chosen. A node with a much larger heap loses some of their gain. |
| **Lock those two, and trim as a small heap does** | Chosen. The kernel refuses to make a hole in locked memory, so `malloc_trim` frees all else, in every arena. Where `RLIMIT_MEMLOCK` is under 4 MiB, a trim splits the pages, which only costs their gain. |
| **Give the datagrams' buffers back with each trim,** and map the stack of the will's sender | Chosen. That stack had taken 64 KiB of a huge page, untouched. |
| Box what a holder seldom has | Not built. By the fields' sizes it saves 90 KiB a node, for a guard at each of twenty places. |

## Measured

The whole peak on one machine, without LTO or a profile, one run each: **17.51 GiB at de285743, and 12.58 at 63ee57c1.** So the target is still **missed**, by 300 KiB a node.
The later commit has other work too, of which the channels' shorter record of a peer's certificates saves some memory. The changes here were not measured singly at that size.

Three nodes of the second run had these, and all still had their two huge pages whole:

| | KiB |
| --- | --- |
| The heap's huge pages, and the heap before them | 4,096 and 528 |
| The heap after them | 0, 72 and 564 |
| The arena of the arbiter's client | 400 to 416 |
| The heartbeat thread's arena | 328 to 372 |
| Buffers for datagrams | 96 at most |
| Stacks, statics and the history's window | about 570 |

What a trim every 30 s costs a large cluster in CPU was not measured by itself. Page faults took 0.16 cores in the first run, and 0.14 in the second.

## What is left

No one thing is large. By their sizes, among 2,000 members:

- The roster takes about 1.1 MiB. An entry has 192 bytes and three strings of 32, and six tables have a place for each member.
- Channels' slots take 880 bytes for each peer.
- The stacks of the loop and of the arbiter's client have 92 and 124 KiB. What reached that deep was not traced.
