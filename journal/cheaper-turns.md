# Cheaper turns, and a build with a profile

At Tessel's peak the nodes wanted more than 32 cores, and writes that met a move waited for tens of seconds. A profile was flat, since a
node that wakes finds its code and data cold. The target of 5 ms is **missed**: the wait was still 33 s on the host below.

[Later work](the-peak-fits.md) brought it to 7 to 9 ms, and adopted AWS-LC.

## Each change

These gains are a prototype's, on c7121f03. Each commit ran beside its parent on the same cores, mostly without LTO. Two copies of one
binary differed by 3%, so the small ones are not resolved. They were not measured singly again.

| change | CPU | state |
| --- | --- | --- |
| Other threads' news is looked for only after a wake-up | -1.9%, -1.7% | Kept, but for its cache of what the doors know |
| A channel's only packet lies inline | -2.4%, -2.5% | Kept |
| No expanded keys or empty queue for each peer | +1.0%, +0.5%; memory -6% | Kept, but for its fewer buffers |
| Control sockets are watched for room only when full | -4.1%, -2.5% | Kept |
| The lab's binary has fixed addresses and huge pages | -5.7%; memory -8% | Kept. It helps only nodes that share a machine |
| No spinning for a door's connections | -2.6%, -2.8% with no spinning at all | Kept. Its cost to a door's latency is not measured |
| A question is never sent as a reply | -1.2%, -1.5% | Taken back by 50dc121e |
| AWS-LC as the only cryptographic library | -11% on first contacts, for the curves alone | Not adopted: f493f460 |
| `scripts/build-release` | -10% | Kept |

AWS-LC passed the tests of the node and of `pki`, but was not tried on stored certificates, whose keys `ring` wrote.

## Questions that are no replies cost a full network

The prototype's simulator did not exercise that change. Once the transport's did, `busy_nodes_get_more_of_a_full_network_than_idle_ones` failed.

| on `full-uneven` | writes a second | packets a write | p99, s |
| --- | --: | --: | --: |
| With it | 25,110 | 1.64 | 3.7 |
| Without | 26,811 | 1.56 | 2.4 |

So it gives up 6% of a full network for about 1% of CPU, and c93c5391 was taken out again. The main simulator never ran it.

## The whole peak

One quiet machine of 32 cores, release builds without LTO, 30 s measured, `--drain-limit 5s`, under `scripts/profile-bench`. Each row is one run.
The new code is f493f460. It has AWS-LC and questions that are no replies, and lacks the mesh's later work, so **it is not what was released**.

| | opening, s | wait, p99 | cores | heartbeat threads | GiB |
| --- | --: | --: | --: | --: | --: |
| c7121f03: 1,165 writes failed and the backlog stayed, so it does not count | 110 | infinite | 31.5 | 11.2 | 21.9 |
| New, no profile | | no result in 200 s | | | |
| New, with a profile | 69 | 33.2 s | 30.7 | 6.5 | 15.6 |
| The same, another seed | 42 | 33.9 s | 30.6 | 6.3 | 14.8 |
| The same at half the peak, for 15 s | 17 | 2.1 ms | 18.8 | 2.5 | 5.6 |

The runs with a profile broke no promise and completed every move. The script built in 213 s, beside two other builds. It has not been timed with LTO.

## What is left

The busiest function at the peak was `IndexMap`'s lookup: 7.4% of samples, against 4.0% at half the peak. The core, the mesh and the transport all use
that table, and the callers were not recorded. Then came the kernel's waking and switching, at 10%. Heartbeat threads took 8 and 14.5 cores during
the two openings, and the opening with more took longer. A guess is that lateness makes work for those threads, which outrank the loops and so make more lateness.

Whether the mesh's rewrite slowed the opening is **still unknown**. With 100 nodes, side by side on overloaded cores, it opened in 29.6 s against
c7121f03's 29.4, on 2.83 cores against 2.79. At 2,000 nodes the build without a profile met its limit again, and left no profile.

## What failed

- Two clusters of 600 nodes on six cores only collapsed, and stalled the machine. The old one broke 756 promises. In the new one a node ended by `SIGABRT` during the opening, which was not traced.
- Small clusters side by side on a busy machine put the new code at +39%, +42% and -10% of CPU. The one that started last lost each time, so they resolve nothing. Memory was 13 to 18% lower in all three.
- Counters in a mapped file, which killed nodes need, leave a profile that `llvm-profdata` calls truncated. `-disable-vp` mends that, and gives up the profile of indirect calls.
