# What a cold turn costs in user space

**Problem.** At the peak, 11.6 of 26 cores go to computing, in 2,000 processes that each wake cold. The changes below take an estimated **4 to 5% off the loop's user time**, which is about 2% of all.
Far more was needed, and the largest of them has had to go again.

## Where it went

One profile of the whole peak at de285743, without LTO or a profile, on an AMD EPYC of family 26. The loops had 16.1 cores of user time, of which handshakes took about 1.2.

| | cores | |
| --- | --: | --- |
| The core | 4.0 | With all that it calls |
| The allocator | 1.5 | 0.39 on one instruction of `malloc`, which reads the next free block, and 0.16 on one of `free`, which reads the size |
| The return from `epoll_wait` | 0.64 | |
| Copies | 0.51 | The bench's history had a fifth of that |
| Lookups of a packet's peer | 0.5 | Three hash tables of two misses each, and the core's |
| Prefetching the daemon and its stack | 0.44 | 300 lines |
| Reading the clock | 0.35 | |
| The first instructions of all functions | 2.2 | Misses of code. They are also in the rows above |

By `heaptrack`, a write and its receipt make about 20 allocations in the two daemons, most of them under 265 bytes. Instructions and distinct lines were not counted.

## How it was measured

200 nodes with a tenth of the peak ran on four cores of a busy machine, in that kind of build. Runs in turn differ by a factor of two there. So each node switched between the variants every 137 ms, all at the same moment,
and `perf`'s samples were sorted by their times. The figure is the loop's user time divided by its time in the kernel, which no variant changes. Four variants that were all the same differed by up to 2%, so single figures below that are not resolved.

## Each change

| change | the loop's user time, in each run | state |
| --- | --- | --- |
| Shelves of freed blocks up to 264 bytes, in front of `malloc` | -3.8%, -2.6% | Taken out: 0b4185e0, [see below](#the-shelves-crashed-the-compiler) |
| What a frame or an effect will touch is prefetched, in stages | -3.1%, -1.2%, -3.1%, -0.2% | Kept |
| The core's table of one miss also serves channels, links and the host | Not measured alone | Kept |
| The three together, on half of a cluster beside de285743 on the other half | -3.2% | |
| The last packet's expanded key is freed before the next is made | -0.8%; its own functions lost 0.5 µs of 53 | Kept |
| The stack is no longer prefetched | -0.8%, +0.6% | Kept, as it is less code |
| The shelves' blocks are prefetched too | -0.2% | Dropped: ec8adbe2 |
| Four large blocks are shelved too | +0.8% | Dropped: ec8adbe2 |
| The pages of libc, the vDSO and the statics are prefetched | +0.9% | Dropped: ec8adbe2 |
| AWS-LC's context takes each key in place, by its C interface | -1.9%; 0.86 µs | Dropped: 60d14635. It is unsafe code round a cipher, for 0.4 µs more than freeing the last key first |
| A turn skips clients, control and services unless they have news | -1.5% | Dropped: 60d14635. That was an upper bound, which missed some news |
| The daemon itself is not prefetched | +2.5% | So that stays |

To remove each allocation where it is made would have taken about a dozen changes, most of which keep a buffer for each stream. The shelves take 16 KiB a node at most, and a hundred lines with `unsafe`.

In a later profile of the whole peak, at 63ee57c1, glibc's allocator had 0.5 cores for 1.5. That commit has other work too, and some of the misses have only moved to the code that fills the blocks.

## The shelves crashed the compiler

With them, the last step of `scripts/build-release` ended in a segmentation fault of rustc 1.95, in four tries of four with thin LTO. With full LTO, one link of `driftline` passed. No test builds with a profile, so only the final benchmark showed it.
Under a debugger, LLVM was emitting a function of AWS-LC's that makes a zeroed `Box`, and that named a global which had been deleted. Probably that was the global allocator's function for zeroed blocks.
The same build with the same profile passed without the `global_allocator`. The shelves were taken out, since a profile gains far more than their 3% of user time. The figures of 63ee57c1 and 6e6ecc01 include them.

## Wrong guesses

- **That misses which do not wait for each other are nearly free.** A prefetched line still costs about 5 ns, so fetching a whole holder saves little more than it costs.
  Page walks hardly overlap at all: prefetching about 30 small pages moved their time from libc's functions to the prefetch.
- **That variants could be compared by giving each a sixth of the nodes.** The old binary then took 35% more user time than the new one with its switches off, and with a half each it took 3% more. Five sixths of the nodes had the new one's addresses,
  each sixth in a file of its own. So nodes probably share the predictor of branches, which goes by virtual addresses, and much of a turn is mispredicted branches.

## What stands in the way

A turn runs through the channel, the transport, the codec, the core, the host and the program once each, and finds each cold. After these changes no function has much over 5% of the user time, and only three have over 2.5%: the return from the kernel, `memmove` and the prefetch.
Only fewer turns, or a shorter protocol, will take much more off.

A payload is still copied into the block that the transport keeps for repeats, and from there into the datagram. A block that shared the core's bytes would save one copy and one large allocation, which is about 1% by the profile. It was not built.

Each sweep of the core still reads every reference, to find those that wait for a seat: 400 cold reads a second on each node. That is needed only while some holder lacks a standby.
