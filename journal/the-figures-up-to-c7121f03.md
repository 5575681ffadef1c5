# The figures up to c7121f03

This was the manual's page of figures. [That page](../docs/performance.md) now has only the newest.

Unless its section says otherwise, every figure here was measured on a 32-core AMD EPYC virtual machine that ran nothing else, with all nodes
on loopback and TLS on. Times are in milliseconds, as p50 / p99 / p99.9 / max, unless a heading says otherwise.
[bench.md](../docs/bench.md) defines each figure. A run that broke a promise gives none.

## What the latest fixes cost

`82ddfb5a` took turns with the release `9078b33a` on a quiet machine, for three runs each, built without LTO. Each cell gives the three runs in order.

| figure | `9078b33a` | `82ddfb5a` |
| --- | --- | --- |
| `workloads/pipelines.toml` for 20 s, seed 51929: writes that meet a move, p99 | 2.74, 2.65, 2.19 | 2.56, 2.83, 2.57 |
| `scripts/bench-meeting 20`: the same for unmodified programs, in the moves of the worst of three stages | 7.1, 21, 19 | 10, 11, 12 |
| The median freeze of its `cat` | 4.8, 5.2, 4.7 | 7.7, 8.3, 8.1 |

## Datagrams against TCP

`da0922a6` took turns with 0.1.0 on `driftline bench workloads/pipelines.toml --seed 2718`, built without LTO, for three runs each. These are medians, with their ranges. No run broke a promise.
The host took the most CPU away in the slowest run of each.

| version | writes that meet a move, p99 | all writes, p99 | cores | GiB |
| --- | --- | --- | --- | --- |
| 0.1.0 (`b43c8858`), over TCP | 1.97 (1.85 to 2.46) | 1.21 (1.15 to 1.58) | 6.2 (5.8 to 7.3) | 0.97 |
| `da0922a6`, over datagrams | 2.19 (2.13 to 2.49) | 1.36 (1.34 to 1.53) | 6.4 (6.2 to 7.1) | 1.02 |

[The peak on 40 machines](the-peak-on-forty-machines.md) has been run over datagrams too. Every figure below is from `ea31892` or earlier.

## The core without countdowns

`8d023c7` took turns with `e78706f`, the last core with countdowns, on `workloads/pipelines.toml`. Both were built without LTO. Every move completed.

| seed | version | writes that meet a move | all writes, p99 | cores | GiB |
| --- | --- | --- | --: | --: | --: |
| 801 | `e78706f` | 0.26 / **1.79** / 2.67 / 7.12 | 1.08 | 5.8 | 0.79 |
| 801 | `8d023c7` | 0.29 / **1.86** / 2.71 / 9.60 | 1.12 | 5.8 | 0.86 |
| 802 | `e78706f` | 0.27 / **1.91** / 2.97 / 7.29 | 1.17 | 6.0 | 0.79 |
| 802 | `8d023c7` | 0.30 / **1.96** / 2.94 / 9.27 | 1.19 | 6.0 | 0.85 |
| 803 | `e78706f` | 0.27 / **1.87** / 2.83 / 5.26 | 1.13 | 5.9 | 0.79 |
| 803 | `8d023c7` | 0.29 / **1.92** / 2.86 / 9.35 | 1.16 | 5.9 | 0.85 |

It is 3% slower at the 99th percentile and 10% at the median, on the same CPU and 7% more memory. One run of the full peak broke no promise and saved every write, on 31.1 cores.
Writes that met a move waited 112 s at the 99th percentile, and 99.7% of the moves that were asked for completed.

**The rest of this page is about the core with countdowns,** mostly at `0dafe48`, unless it says otherwise.

**In short:** at 200 nodes and 30,000 moves a minute, writes that meet a move wait 1.7 ms at the 99th
percentile. **The full peak does not run on one machine.** With its 2,000 nodes, 400,000 streams and 30,000
moves a minute, but 60% of its writes, two runs of 40 s gave 4.1 and 19.8 ms. A run of 120 s, on a host that withheld CPU, **collapsed and broke promises**.

## The targets

| target | measured | |
| --- | --- | --- |
| **The peak:** p99 of 5 ms meeting a move, for probes, and for all writes | The full rate saturates the machine. At 60%, one run of three met it | missed |
| 99.9% of moves complete | All did, in the four clean runs with moves, at lower rates | not shown at the full rate |
| Due to running, p99 of 20 ms | 52 ms at best | missed |
| 16 cores | 27 at 60% | missed |
| 24 GiB | 13.2 to 13.5 in the clean runs | met at lower rates |
| A kill every 10 s leaves untouched streams at 5 ms | 581 ms at half the writes | missed |
| The multiples of the write and move rates at which 5 ms fails | Writes: 0.6 or less | moves: not measured |
| One more idle stream, 1 KiB | 2.7 KiB | missed |
| **`storm`:** p99 of 5 ms meeting a move | 2.84 ms | met, in one run |
| **`rebalance`:** first reply, p99 of 20 ms | 2.64 ms | met, in one run |
| **`bulk`:** moves cost under 5%; `chatty` under 5 ms | Met by older commits, within noise | not measured again |
| A node's cost stays within 1.5 times from 200 to 2,000 nodes | | not measured |
| **Peers:** sooner than Redis and NATS | 0.47 to 0.68 of Redis's time, with its stream trimmed | met |
| Within 1.2 times the bare path | 0.55 to 0.97; with `--spin 0s`, 1.11 to 1.38 | met, by spinning |
| 1 MiB writes, 3 times the better broker | 1.67, with Redis's stream trimmed | missed |
| 64 streams, 5 times its writes at a third of its CPU | 3.60 and 0.41 | both missed |
| Many in flight, 10 times one at a time | 12.5 | met |
| **Real machines:** the promises hold through a power cut and a partition | At a fifth of the writes, with closing and replacing paced. Unpaced, bystanders lost streams | met only so |

![The wait of writes that meet a move, by percentile](../docs/plots/waits.svg)

`driftline plot` drew that from the curves of the clean runs below. It leaves out the peak's runs that broke promises.

## Pipelines, against the baseline

```sh
driftline bench workloads/pipelines.toml --seed N --json | scripts/figures
```

200 nodes, 39,900 streams, 20,000 writes and 500 moves a second. `0dafe48` took turns with
[the baseline](baseline.md), `243738d`. Every move completed.

| seed | version | writes that meet a move | probes, p99 | all writes, p99 | move due to running, p99 | cores | GiB |
| --- | --- | --- | --: | --: | --: | --: | --: |
| 701 | baseline | 0.27 / **2.18** / 3.78 / 11.84 | 1.80 | 1.15 | 4.91 | 6.1 | 0.69 |
| 701 | `0dafe48` | 0.22 / **1.57** / 2.29 / 9.56 | 1.43 | 0.94 | 3.57 | 4.9 | 0.76 |
| 702 | baseline | 0.27 / **2.23** / 4.11 / 33.70 | 1.89 | 1.20 | 4.96 | 6.1 | 0.69 |
| 702 | `0dafe48` | 0.24 / **1.69** / 2.60 / 8.32 | 1.53 | 1.01 | 4.04 | 5.2 | 0.77 |
| 703 | baseline | 0.26 / **2.11** / 3.58 / 8.21 | 1.78 | 1.12 | 4.56 | 6.0 | 0.69 |
| 703 | `0dafe48` | 0.23 / **1.66** / 2.41 / 5.25 | 1.48 | 0.98 | 3.77 | 5.1 | 0.76 |

The median p99 is 24% lower, and the worst is below the baseline's best. CPU is 16% lower, and memory 10% higher. Some of the gain is the bench's and not the
daemon's: its nodes now share their code's addresses ([journal/peak.md](peak.md)).

## The peak

```sh
sed 's/^duration_s.*/duration_s = 40/' workloads/tessel-peak.toml > peak40.toml    # for the runs of 40 s
driftline bench peak40.toml --arbiter etcd --write-rate 0.6 --seed 602 --json | scripts/figures
```

Each run had 2,000 nodes and 400,001 streams, which took 44 to 55 s to open. These are all the runs of the last two commits measured. *Withheld* is the
core-seconds for which the virtual machine waited for its host, over the whole command.

| writes | s | commit, seed | withheld | writes that meet a move | probes, p99 | all writes, p99 | due to running, p99 | cores | GiB |
| --: | --: | --- | --: | --- | --: | --: | --: | --: | --: |
| 60% | 40 | `67ca841`, 602 | 11 | 0.44 / **4.14** / 14.12 / 27.35 | 3.86 | 3.31 | 52 | 27.1 | 13.4 |
| 60% | 40 | `0dafe48`, 714 | 32 | 0.53 / **19.78** / 53.87 / 72.41 | 19.12 | 9.27 | 147 | 27.5 | 13.3 |
| 60% | 120 | `0dafe48`, 711 | 1,332 | **broke promises** | | | | | |
| 60%, `--move-rate 0` | 40 | `0dafe48`, 713 | 41 | | | 38.98 | | 26.7 | 13.2 |
| 80% | 40 | `67ca841`, 603 | 33 | **broke a promise** | | | | | |
| 80% | 40 | `67ca841`, 604 | 33 | 5.90 / **858** / 1,608 / 3,559 | 488 | 543 | 1,391 | 31.3 | 13.5 |
| all | 120 | `67ca841`, 601 | 15 | **no report** | | | | 32 | |

60% is 61,000 writes a second. In the clean runs no write failed, every move completed and every connection was served. The harness adds at most 0.6 cores and 0.14 GiB.

- **Seed 711 collapsed:** 1,949,980 violations and 162,044 failed writes, with no fault injected. The three that were looked at are processes that had not finished 15 s after the load stopped; the kinds
  of the rest are unknown. The host took CPU away, and starved nodes are [known to lose streams](overload-of-cpu.md). That is the likely cause, but it is not proven, and overload is meant only to delay.
- **Seed 603** refused 3 moves of 19,935 with `TargetSilent`, though their targets were alive. No write failed.
- **The full rate** kept every core busy. One core then went on working for 145 s, presumably on the check, until the run was stopped at 370 s. So whether it kept the promises is unknown.
- **The control**, without moves, gave 0.34 / 38.98 / 286 / 1,670 for all writes, which is worse than either run with moves. So at this load the tail is not the moves' doing.
- Whether `0dafe48` is slower than `67ca841`, or only had the busier host, is not known: they did not take turns.

The only clean run of the whole 120 s is older: with a fifth of the writes, `f4da910` gave 0.42 / 6.11 / 16.81 / 38.47 on 23.6 cores (seed 304).
[journal/peak.md](peak.md) has the profiles.

### With a node killed every 10 s

```sh
sed 's/^duration_s.*/duration_s = 60/' workloads/faults/peak-kills.toml > kills60.toml
driftline bench kills60.toml --arbiter etcd --write-rate 0.5 --seed 712 --json | scripts/figures
```

| half the writes, 60 s, six kills; one run at `0dafe48`, 84 core-seconds withheld | |
| --- | --- |
| violations | 0 |
| untouched writes that meet a move | 2.32 / **581** / 1,104 / 2,845 |
| all untouched writes | 0.92 / 191 / 1,733 / 4,872 |
| the 370 writes that survived by failover | 6.35 / 203 / 574 / 574 |
| from a kill to its error, 2,138 errors | 3,159 / 4,132 / 4,177 / 4,197 |
| failed writes; moves completed; connections served | 458 of 3,089,238; all 29,962; all 15,170 |
| cores, GiB | 30.0, 13.4 |

![Waits, moves and failures through that run](../docs/plots/peak-kills.svg)

In the four seconds before the first kill the p99 is about 3 ms. From then on the machine has almost no CPU to spare, and every stream waits.

## The other workloads

```sh
driftline bench workloads/NAME.toml --seed N --json | scripts/figures --groups
```

No run had a violation or a failed write, and every move completed. `bulk` was last run on older code.

| workload | commit, seed | moves | writes that meet a move | all writes, p99 | move due to running, p99 | cores | GiB |
| --- | --- | --: | --- | --: | --: | --: | --: |
| `storm` | `0dafe48`, 721 | 114,267 | 0.22 / **2.84** / 8.11 / 33.05 | 1.83 | 11.23 | 12.3 | 0.65 |
| `rebalance` | `0dafe48`, 722 | 9,770 | 0.25 / **11.81** / 30.48 / 40.93 | 1.40 | 45.21 | 7.5 | 1.38 |
| `bulk` | `7842ef3`, 202 | 420 | 0.17 / **0.75** / 3.25 / 6.45 | 0.73 | 91.45 | 11.4 | 0.19 |
| | `459d7aa`, 402 | 420 | 0.17 / **0.85** / 12.04 / 22.62 | 0.57 | 86.75 | 11.9 | 0.14 |

- **`storm`**: 99.9% of writes met no redirect, and none met more than one.
- **`rebalance`** served all its 60,423 connections, with 1.05 / 2.64 / 9.12 / 26.22 to the first reply. The busiest node received 3.6% of the listener's
  lookups and updates (target 10%). Meeting a move, the p99 was 33.5 ms in the shared pipe, 9.5 ms on the connections and 1.3 ms in the pipelines. The table's 11.8 ms was 103 ms at `459d7aa`.
- **`bulk`**: `chatty` kept a p99 of 0.73 and 0.57 ms (target 5). With moves, the throughput of `blocks` changed by +9% and -4%, and that of
  `stdio` by +17% and +6%. That meets the target of a loss under 5%, but the noise is larger than the target. The cluster spent 7.3 to 7.5 s of CPU a GB either way.

| MB/s a pipeline, least to most, at `7842ef3` | without moves | with moves | kernel pipes | plain TCP |
| --- | --- | --- | --: | --: |
| `blocks`, 64 KiB writes | 139 to 168 | 163 to 170 | 728 | 1,107 |
| `stdio`, 4 KiB writes | 11 to 18 | 15 to 18 | 817 | 684 |
| `local`, 4 KiB writes | 14 to 15 | 19 | 4,867 | 634 |
| `big-state` | 400 to 421 | 375 to 418 | 620 | 2,870 |

## Text pipelines

```sh
scripts/bench-run --rounds 1 --megabytes 100
```

A C program's blocks go by [a ring](../docs/stdio.md#stdios-ring). A program that calls `write` itself, as Perl and Python do, waits a round trip for each. `--buffered-writes` spares those waits.

`3bc172c7` ran on eight cores of a quiet AMD EPYC machine, in a release build without full LTO or a profile. Each cell has three runs, as multiples of bash's time.

| | loopback | 200 µs added |
| --- | --- | --- |
| Six pipelines of text tools, geometric mean | 1.03, 1.10, 1.18 | 1.14, 1.34, 1.32 |
| Everyday pipelines, geometric mean | 1.65, 1.72, 1.79 | 2.85, 2.86, 2.81 |
| The slowest of those, with Python | 4.2 to 5.4 | 14.6 to 16.0 |

`run true` took 22 to 25 ms there.

## Against Redis, NATS and the bare path

```sh
cargo bench -p driftline --bench peers
```

At `67ca841`, with client processes of their own; the median of three interleaved rounds. Redis has a replica and `WAIT 1`, and NATS JetStream two replicas.
Neither uses TLS. The bare path is app, daemon, TLS, daemon, app, with no guarantee.

| one write in flight, p50 / p99 in µs | Driftline | its worst round | bare path | Redis | NATS | Driftline to bare |
| --- | --- | --- | --- | --- | --- | --- |
| 64 B | 108 / 196 | 109 / 210 | 162 / 314 | 256 / 404 | 534 / 1,681 | 0.67 / 0.62 |
| 4 KiB | 101 / 188 | 105 / 191 | 183 / 332 | 308 / 467 | 621 / 2,577 | 0.55 / 0.57 |
| 64 KiB | 206 / 313 | 222 / 348 | 213 / 394 | 511 / 718 | 1,131 / 5,000 | 0.97 / 0.79 |
| 1 MiB | 918 / 1,409 | 1,058 / 1,479 | 1,285 / 1,693 | 3,440 / 4,770 | 5,159 / 17,074 | 0.71 / 0.83 |

Driftline beats the bare path only because its daemons stay awake for a busy program, and the bare path's do not. With `DRIFTLINE_SPIN=0s` it takes 1.20 to 1.27 times the bare path
at the median, and is still ahead of both brokers ([journal/spinning.md](spinning.md)).

| | Driftline | its worst round | against | ratio | target |
| --- | --: | --: | --: | --: | --: |
| 1 MiB writes, MB/s | 1,060 | 911 | Redis, 297 | 3.57 | 3 |
| 64 streams of 4 KiB, writes a second | 102,967 | 99,990 | Redis, 22,686 | 4.54 | 5 |
| the same, µs of CPU a write | 31 | 32 | Redis, 94 | 0.34 | 0.33 |
| one stream of 4 KiB, many in flight, writes a second | 117,936 | 110,931 | one at a time, 9,434 | 12.5 | 10 |

**Those tables flatter Driftline,** because Redis's stream was never trimmed, and so took fresh memory for every write. The benchmark's reader now
trims it. One round on 4 January 2027, without link-time optimisation, and without NATS:

| p50 / p99 in µs | Driftline | Redis, trimmed |
| --- | --- | --- |
| 64 B | 113 / 177 | 240 / 349 |
| 4 KiB | 131 / 215 | 266 / 441 |
| 64 KiB | 227 / 352 | 341 / 519 |
| 1 MiB | 988 / 1,237, or 995 MB/s | 1,681 / 2,534, or 596 MB/s |
| 64 streams of 4 KiB | 76,831 writes a second, 40 µs of CPU each | 21,342, and 98 µs |

## Real processes

```sh
driftline bench workloads/real-processes.toml --json | scripts/figures
```

2,100 processes on the Rust library, 200 nodes and 100 moves a second. One run cut to 30 s, on the same day and build, had no violation. Writes that meet a move
waited 0.52 / **111** / 159 / 195, and a process was frozen for 10.5 / 158 / 197 / 212. The nodes used 7.7 cores and the processes 1.7.

## Unmodified programs

`scripts/bench-run`, at `f4da910`; seconds, the median of three. The run was stopped before its other cases. A stage's pipes have since been given a thread of their own, and were not measured again.

| | kernel pipes | `driftline run --buffered-writes` | `driftline run` |
| --- | --: | --: | --: |
| `gzip`, `gunzip`, `sha256sum` | 3.41 | 3.45 | 3.52 |
| 25,000 writes of 4 KiB, `dd` to `wc` | 0.044 | 0.29 | 5.15 |

`scripts/bench-freeze gzip 1024-MiB` on an AMD EPYC, built without link-time optimisation; the range of the runs' medians, in ms. Each pair of columns ran in turn.

| | `9078b33a`, 32 quiet cores | `d8b39d5d`, the same | `9078b33a`, 4 cores of a busy machine | `3bc18809`, the same |
| --- | --: | --: | --: | --: |
| Runs | 3 | 3 | 3 | 2 |
| gzip, frozen | 5.3 to 5.8 | 5.5 to 5.9 | 4.9 to 8.4 | 12.8 to 15.4 |
| 1 GiB, frozen | 8.7 to 11.3 | 9.4 to 10.9 | 8.1 to 8.7 | 10.2 to 22.3 |
| 1 GiB, the longest gap on its own clock | 8.7 to 11.2 | 133 to 171 | 8.2 to 8.9 | 10.0 to 21.9 |

The busy machine's load varied: CRIU alone took 31 to 42 ms for gzip in the third column's runs, and 56 to 57 in the fourth's.
At `d8b39d5d` the 1 GiB program [waited for its old copy to end](../docs/moves.md#how-a-stage-moves). On one machine, a stage that has a shared file open for writing still does.

`scripts/bench-meeting 40`, twice, on three cores of a machine that was busy with other work, built without link-time optimisation. A Python program makes
500 strict writes a second, and each wait counts from when the write was due. A run before these, with a simpler way of counting, froze the writer for 182 ms
at the median, so the machine's load matters.

| writes that meet a move, p50 / p99 | first run | second run |
| --- | --: | --: |
| All | 9.3 / 67 | 20 / 109 |
| Of their writer, which was frozen for a median of 50 and 68 ms | 28 / 69 | 43 / 111 |
| Of their reader, `cat` | 0.55 / 4.4 | 0.64 / 7.1 |
| The other writes | 0.47 / 2.0 | 0.58 / 6.5 |

`scripts/try-build` built Debian 12's source of xz-utils 5.4.1 with `make -j8` over eight nodes of that machine, while they were drained in turn: 224 stages,
20 moves and 21 drains in 22 s, against 14 s for plain make on the same three cores. All 201 objects, libraries and programs were the same.

## On real machines

```sh
sed 's/^duration_s.*/duration_s = 70/' workloads/tessel-peak.toml > peak70.toml
driftline bench peak70.toml --write-rate 0.2 --seed 2 --pki pki --machines HOST:7500,... --power-cut 1 --partition 5 --json
```

The peak's 2,000 nodes, 400,001 streams and 30,000 moves a minute, with **a fifth of its writes**, on 48 virtual machines of 4 cores, each a zone
([machines.md](../docs/machines.md)). One machine, with a member of the arbiter, lost its power for 12 s. Later another was cut off for 12 s. The machines were joined by tunnels with an MTU of 9,000, which
are far slower than a real network and vary from run to run. One run, at `fdd3654`, built without link-time optimisation:

| | measured |
| --- | --- |
| violations, doubts | 0, 0 |
| round trip between machines | 3.48 / **15.95** / 26.79 / 125.58 |
| untouched writes that meet a move | 2.96 / **30.73** / 148.55 / never |
| all untouched writes | 2.24 / 26.26 / 9,471 / never |
| all writes that meet a move, failed ones too | 3.02 / 47.39 / never / never |
| delivered writes of shared pipes that lost a reader's node | 15.09 / 94.43 / 1,022 / 1,107 |
| from a fault to its error, 33,221 errors; add up to 147 for the doubt about when it began | 3,206 / 4,240 / 4,342 / 4,534 |
| move, due to running | 45.56 / 198.57 / never / never |
| writes saved; moves completed; connections served | 1,481,904 of 1,486,502; 34,687 of 34,902; 7,139 of 7,359 |
| bound on a clock's error | 0.79 / 1.69 / 1.91 / 2.15 |
| the nodes' cores and GiB, in all | 27.8, 14 |

![Waits, moves and failures through that run](../docs/plots/machines-timeline.svg)

The 5 ms is **missed** here: this network's own round trip has a p99 of 16 ms. Dead instances are replaced at a limited pace, and arrivals that come over 6 s after the fault and still wait for that count as untouched, which
makes that row's long tail. The power cut left the machine's files in place. In an earlier run on 88 machines one was destroyed with its disk: no violation by the checker as it then was, and 4 doubts.

**The full write rate is more than this network carries.** On 87 machines, at `854bf5e`, the p99 of all writes was 2 s, and the run broke a promise that has since been mended. It was not repeated.
[journal/machines.md](machines.md) has every run, and the two defects that they found.

## One more idle stream

```sh
cargo bench -p driftline --bench idle
```

| bytes, at `cf5845f` | writer's node | reader's node | both | target |
| --- | --: | --: | --: | --- |
| pipe | 852 | 1,884 | **2,736** | 1,024: **missed** |
| pipe, with a read waiting | 1,004 | 2,242 | 3,245 | |
| socket pair, both directions | 2,610 | 2,354 | 4,964 | |

Redis takes 1.4 KiB and NATS JetStream 574 KiB. [journal/scale.md](scale.md) says what takes the room.

## Ten thousand nodes, simulated

```sh
cargo xtask crowd --nodes 10000
```

**This is simulation**: the real cores on a model of the network, at `c67eec2`, for 10 s. Each node has 20 pipes, 10 writes a second, and the peak's 15 moves and 15 connections a minute.
All connections go to one listener, shared by up to 500 workers. The history passed the checker.

| received a second | frames, mean node | frames, busiest node | signs of life, mean | signs, busiest | both, busiest |
| --: | --: | --: | --: | --: | --: |
| 200 nodes | 33 | 56 | 40 | 52 | 97 |
| 2,000 nodes | 32 | 126 | 44 | 60 | 182 |
| 10,000 nodes | 31 | 347 | 44 | 76 | **401** |

No node asked the arbiter more than twice; the upkeep of leases is not simulated. The busiest node's frames grow with the one listener's rate of connections, which its 32 desks share.

## Not measured

The cost of a node at 200 against 2,000 nodes (`scripts/bench-scaling`; its one trial, on a busy machine, broke a promise); the move rate at which 5 ms fails; a write rate at which
the peak keeps 5 ms in every run; and `bulk` and unmodified programs on the present code. Only the pipelines and the peers have three runs each.

## A FIFO against a socket

From Python, over loopback on a busy machine, the median write of 4 KiB took 59 to 74 µs on a socket and 142 to 203 µs on a FIFO with one reader, in three runs.
That was before the library had a thread of its own, which added about 50 µs to each.
