# What a cold wake-up costs

Date: 2027-01-05. Commits: `bdd9381`; entry in `9965582`. Numbers: `perf record -a` on a fifth of `tessel-peak.toml`; the flags of `driftline bench` were not recorded.

**Problem.** The full peak filled 32 cores, and writes waited for minutes. A fifth of it on 8 cores, under `perf record -a`, showed 103 wake-ups a second for each node, 2.25 sends for each write, and about 150 µs for each wake-up.
The daemon's own code had 41% of the samples, its kernel 31%, libc 12% and heartbeats 6%. The profile was flat because nearly all of it is cache misses: a function that loads one flag cost 0.7 µs a wake-up.
In a test of 120 sleeping processes, a read of 4 MiB at random took 850 ns, and 395 ns in huge pages.

Variants ran side by side on scaled copies of the peak, without link-time optimisation, once or twice each.

| tried | CPU | |
| --- | --- | --- |
| Hot functions together, by the linker | 4% less | Left: the list goes stale |
| Code in huge pages | 5% less alone, and nothing on top of the next | Left |
| **The heap in huge pages** | 6% less, and 1.3 MB more for each node | Kept, for its first 4 MiB |
| That, with ticks on wake-ups that happen anyway, and no look at empty queues and trees | 9% less | Kept |
| Prefetching the daemon's state and the heap's page tables | The same | Left |
| Datagrams, among 60 nodes | The same | At the real peak they were far better |

**Wrong guesses.** Huge pages first seemed to give 2%, as [before](peak.md): the allocator had touched the first one before it was advised, so the test had not tested them. And a small copy was taken to show that
datagrams gain nothing, but it has no first contacts. So they were measured at the peak too late to be confirmed.

**Bursts.** The first peak that fitted had a median of 1 ms and a p99 of 728 ms. Two causes were found by reading, and removed together. All nodes released their idle links at once every 30 s; they now release a few at a time.
And the bench asked every node for its usage, and read every node's page tables, just as the measuring began. That part of the gain is the bench's and not the daemon's.
Slow release has a price: a node keeps about 750 peers, where shorter runs had had 450 to 560, and the peak takes 17.4 GiB, where they had taken 16.1.
