# What the daemon's time goes on

Date: 2027-01-04. Commits: `cf39865`; entry in `600fcc6`. Numbers: `cargo bench -p driftline --bench peers`, among others that were not recorded.

All figures are from a shared 32-core virtual machine with a load average of 20 to 130. So variants
ran side by side or back to back, and only their ratios mean much.

## Small writes: waking up is the cost

`pipelines.toml` at two fifths of its size (80 nodes, 8,000 writes and 200 moves a second) takes about
2.4 cores: **0.3 ms a write**, moves and ticks included. The same path takes 30 µs a write when 64
streams keep it busy, client processes and all. The difference is that a node here sleeps between any
two events. There are three wake-ups for each write, two of which it cannot do without, and each finds
every cache cold. Of the samples:

| Share | Where |
| --: | --- |
| 25% | Switching to a task, and waking one on another core |
| 22% | The rest of the kernel, mostly TCP; signs of life are 2.5%, or about 11 µs each |
| 39% | The binary, spread so flat that no function has 1.5%; encryption is 1.3% |
| 13% | libc: copying and allocating |

| Tried, in two runs side by side | Cores | Memory, MiB | |
| --- | --- | --- | --- |
| Before | 2.42, 2.18 | 238, 241 | |
| A cheap hash for ids, and the changes below | 2.35, 2.11 | 261, 264 | Kept |
| And mimalloc | 2.28, 2.03 | 1,027 | Left: 3% is not worth four times the memory |
| And fat LTO with one codegen unit, without mimalloc | 2.18, 1.98 | 252, 254 | 7%, for a clean build of 3.7 minutes on eight jobs |

Guesses that the profile refuted: that TLS matters, and that idle connections send many bare
acknowledgements (0.1%).

**What this means for the peak.** `tessel-tenth.toml` took 4.9 cores and 749 MiB. The peak has ten
times its writes and eighteen times its signs of life, so by extrapolation it needs some 50 cores,
against a target of 16, unless a saturated machine batches far better than this one. No tuning of
this loop closes that gap. It would take fewer wake-ups for each write, which means fewer and busier
daemons on a machine.

## Large writes: page faults

A quarter of the daemon's time on 1 MiB writes was page faults, because glibc gave every large buffer
back to the kernel. It now keeps up to 16 MiB. In two pairs of runs the median write went from 4.4 and
2.6 ms to 2.1 and 1.3 ms. Chunks now also line up with TLS records. On `bulk.toml`, cut to 12 s, one
run each:

| | `blocks` MB/s | `big-state` MB/s | `stdio` MB/s | `chatty` p99 |
| --- | --: | --: | --: | --: |
| Before | 692 | 675 | 81 | 1.58 ms |
| After | 1,026 | 1,125 | 91 | 0.46 ms |

The machine was somewhat quieter for the second. Copying is now 12% of a large write and encryption
16%; decoding without a copy was not tried.

## Beside programs that compute

A daemon that wakes on a busy core waits for the running task's slice. Since Linux 6.12 any task may
ask for a shorter slice, which runs it sooner and gives it no greater share. With 20 nodes on four
cores that each had a spinning process, the p99 wait of writes that met a move was 7.0, 7.8 and
11.6 ms by default, and 5.2, 5.7 and 7.3 ms with slices of 300 µs. The p99.9 of all writes was worse
in two of the three. Without the spinners there was no clear difference. It is kept.

## Against the brokers

`cargo bench -p driftline --bench peers` runs Redis, NATS and the bare path in turn with Driftline,
and prints each target as met or missed. Its broker clients speak the wire protocols directly, with a
connection for each stream.
