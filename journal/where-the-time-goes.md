# Where the time goes at the peak, on one machine

**Problem.** Writes that meet a move waited [6 to 7 ms](the-peak-fits.md) at the 99th percentile, for a target of 5. That the rest was the wait for a core was only a guess.
It is now measured, and the wait is **5.3 to 5.5 ms** on a quiet host. The targets of 5 ms, 22 cores, 10 GiB and an opening in 20 s are all still **missed**. On a busy host the peak does not fit at all.

```sh
RUSTFLAGS=-Cforce-frame-pointers=yes CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 scripts/build-release
DRIFTLINE=target/profiled/driftline-lab scripts/profile-bench workloads/tessel-peak.toml --seed N --trace 10
```

Every figure is from a virtual machine of 32 AMD EPYC cores that ran nothing else. **Their hosts were busy, and differ.**
The *floor* is a separate program with a process for each of 2,000 nodes, which sends the peak's 100,000 writes a second, sealed, with a receipt each and the same heartbeats. It has no streams, moves, copies or congestion control.

## The first table

The whole peak before the change below, seed 9103, one run, which broke no promise. The host withheld 0.8 cores, and **the peak did not fit**. The floor's p99 there was 10 and 14 ms, where a quiet host gives 0.4 to 0.6.

| | start | opening | load | drain |
| --- | --: | --: | --: | --: |
| Half, 90% and the last of the nodes had finished, s | 2.0, 3.9, 4.3 | 36.9, 37.1, 37.2 | 120.0, 120.0, 122.6 | 3.0, 3.3, 3.4 |
| The limit | not counted | 14 s | 120 s on 15 to 19 cores | not counted |
| Cores busy up to the 90%, of 32 | 14.1 | 31.7 | 28.8 | 24.8 |
| Computing, without cryptography | 7.2 | 10.6 | 12.9 | 12.4 |
| Cryptography | 0.9 | 12.2 | 2.1 | 1.1 |
| Sending and receiving, in the kernel | 1.0 | 5.7 | 8.4 | 8.7 |
| Waking and switching | 1.1 | 1.9 | 4.4 | 1.8 |
| The rest of the kernel | 3.0 | 1.3 | 0.9 | 0.7 |
| On the disk; waiting for it | 0.9; 0.0 | under 0.2; 0.0 | 0.1; 0.0 | under 0.1; 0.0 |
| Idle cores | 19.6 | 0.1 | 2.7 | 7.8 |
| Loops of 2,000 that ran; that waited for a core | 7; 9 | 25; 1,712 | 25; 427 | 9; 429 |

The cores are samples by `perf`. The last two rows are the kernel's own counts, read once a second, so they are rough for the short phases. A loop that neither ran nor waited for a core slept until a packet or a timer.
The load's limit is the floor's cores on that machine, without and with 1,500 first contacts a second. The opening's is its cryptography spread over 32 cores: the least for these first contacts with this handshake.

| ms | median | 99th percentile |
| --- | --: | --: |
| The floor | 0.16 and 0.24 | 14 and 10 |
| All writes | 1.4 | 280 |
| Writes that meet a move | 4.0 | 8,458 |
| A loop's wait for a core | 1.4 | 24 |

**Why the last were last.** The opening has no tail: all nodes queue for the same cores, and finish together.
The slowest 1% of all writes spent **96% of their wait with one of their two nodes waiting for a core**, 1% with one running, and 3% with both asleep. That is from 2,777 of them, in 12 traces of 0.3 s. An end was frozen for 1%.
In waits of over 2 ms, the core ran other loops' short turns for 90% of the time, turns of over 1 ms for 4%, and heartbeats for 2%. Meanwhile 1.9 cores were idle, which the scheduler did not fill.
The front door had 42% of those writes, and `build` 39%.

Of the slowest that met a move, 99% were in `build`, 36% of their ends were on one node, and 97% of their wait came before the call. So they were one busy pipeline's backlog, in seconds 80 to 92. Its stages wait for each write, and a write in a backlog meets many moves.

So the machine was busy, and each node needs less to do. No disk, freeze or handshake in the write's own way shows.

## Releases fell on a few nodes

Against seconds 60 to 76, the last 16 took about 0.6 cores more in the core, and 0.55 in heartbeat threads. Reading the code for that found two faults.

- Each node released its idle peers **in the order of their identifiers**, which is the same order on every node. So the cluster's 2,000 releases a second all fell on the same few nodes, each with a reset and some probes. Now a node begins with the identifiers nearest its own by exclusive or, which also gives a link about the same rank at both ends.
- To release one link, a node **walked all its streams, every second**. Now it releases eight after one walk, in its share of the seconds. The rate and the links' life are the same.

The two were measured together, on `tessel-half.toml` for 130 s, without LTO or a profile. It is one run each, in turn, on one seed. The host withheld more from the first, so the last rows overstate the gain.

| | before | after |
| --- | --: | --: |
| Cores more in the last 16 s than in seconds 60 to 76; of those, in heartbeat threads | 2.3; 0.83 | 1.5; 0.42 |
| The worst second's p99 of all writes, from second 100 on, ms | 7.5 | 2.1 |
| Writes that meet a move, p99 and p99.9, ms | 2.65, 10.9 | 2.08, 5.4 |
| Cores that the host withheld | 0.8 | 0.1 |

## The final figures

e68bc4daa, with a profile, took turns with the floor and with c7121f03, on seeds 9201 to 9203. That one had thin LTO and no profile, and was measured for 20 s. The host withheld under 0.05 cores.
None broke a promise, and all completed every move. The commit before the change did not run on this machine, so the fall from 6.2 to 6.8 ms is not shown to be its doing.

| | the floor, with first contacts | c7121f03 | e68bc4daa | target |
| --- | --- | --- | --- | --- |
| Writes that meet a move, p99 in ms | | 23,735; 23,028; 22,645 | **5.27; 5.39; 5.54** | 5 |
| The same, median | | 1,243; 589; 377 | 0.43; 0.42; 0.43 | |
| All writes, p99 | 0.48; 0.42; 0.43 | 13,465; 8,419; 6,685 | 4.37; 4.26; 4.50 | |
| The same, median | 0.15; 0.13; 0.14 | 44; 32; 22 | 0.29; 0.29; 0.30 | |
| A freeze, p99 | | 997; 649; 597 | 7.7; 7.2; 7.7 | |
| Cores | 15.5; 13.7; 14.1 | 30.9; 31.4; 32.2 | 26.1; 26.1; 26.2 | 22 |
| GiB | | 19.4; 18.8; 18.7 | 16.9; 16.9; 16.9 | 10 |
| Opening, s | | 71; 57; 60 | 32; 31; 29 | 20 |

![The distribution of the waits](../docs/peak-waits.svg)

![Each second's 99th percentile](../docs/peak-by-second.svg)

## The table again

The same build and machine, seed 9204. The sampling and the traces raised the headline to 6.1 ms.

| | start | opening | load | drain |
| --- | --: | --: | --: | --: |
| Half, 90% and the last of the nodes had finished, s | 1.6, 3.0, 3.3 | 30.8, 30.9, 31.0 | 119.98, 120.00, 120.01 | 3.1, 3.3, 3.4 |
| The limit | not counted | 13 s | 120 s on 14 cores | not counted |
| Over the limit | | 2.4 times | 1.9 times | |
| Cores busy up to the 90%, of 32 | 14.4 | 31.7 | 26.6 | 25.4 |
| Computing, without cryptography | 7.2 | 9.8 | 11.6 | 12.4 |
| Cryptography | 1.0 | 13.3 | 2.0 | 1.4 |
| Sending and receiving, in the kernel | 0.7 | 5.6 | 8.2 | 8.6 |
| Waking and switching | 0.6 | 1.7 | 4.0 | 1.9 |
| The rest of the kernel | 3.7 | 1.3 | 0.8 | 1.1 |
| On the disk; waiting for it | 1.2; 0.0 | at most 0.1; 0.0 | at most 0.2; 0.0 | at most 0.3; 0.0 |
| Idle cores | 17.3 | 0.1 | 4.3 | 1.7 |
| Loops of 2,000 that ran; that waited for a core | 9; 18 | 27; 1,763 | 24; 82 | 23; 1,460 |

| | all writes | those that meet a move |
| --- | --- | --- |
| Median and p99, ms | 0.32, 4.97 | 0.45, 6.11 |
| The slowest 1%: a node waiting for a core; running; both asleep | **77%**; 6%; 17%, in 4,634 traced | **83%**; 6%; 11%, in 65 traced |
| An end frozen | 0% | 19% |
| Before the call | 25% | 19% |
| Groups | `analysis` 34%, the front door 28%, `queues` 23% | `build` 61%, `analysis` 11%, `services` 11% |
| The worst second; the worst node | 4%; 1% | 6%; 1% |

A loop waited 0.15 ms for a core at the median, and 2.4 ms at the 99th percentile. In waits of over 2 ms its core ran other loops' short turns for 87% of the time, **while 3.5 cores were idle**.
A handshake in a write's way would count as running or asleep, and was not told apart.

## The other workloads

e68bc4daa on another quiet machine, with thin LTO and **no profile**, one run each on seeds 9301 to 9305. The first version, 243738d, was built alike and took turns. None broke a promise.

| | meeting a move, p50 / p99 in ms | cores | GiB | target |
| --- | --- | --: | --: | --- |
| `tessel-half.toml` | 0.30 / 1.71 | 15.8 | 5.9 | Half the first version's. **Not shown:** that had not ended within the 125 s it was given |
| `pipelines.toml` | 0.24 / 1.49 | 4.7 | 1.09 | Half the first version's: **missed** |
| The same at 243738d | 0.23 / 1.84 | 5.2 | 0.68 | |
| `rebalance.toml` | 0.31 / 57.6 | 8.2 | 1.49 | 10 in every group: **missed**. The pipes have 1.45, the front door 26.8 and the queue 98.2 |
| `storm.toml` | 0.21 / 2.17 | 12.6 | 1.04 | 2: **missed** |
| Half the peak, with 32 faults | 0.38 / 1,924 | 18.7 | 8.0 | |

Under the faults, 6,732 of 3.0 million writes failed, and the latest error came after 4.84 s. No node gave a living one up without a fault between them, and the longer of two recoveries took 3.8 s.
**Writes that no fault touched waited too:** 291 ms at the 99th percentile, and 1,540 ms if they met a move. Why was not traced. Without faults, every move completed.

## What stands in the way

- **The wait** is for a core, at 83% of the machine. No node, long turn or disk stands out, so only less work will shorten it. The floor uses 14 cores, and the kernel alone takes 13 here: a write makes 3.2 packets and 4.2 switches, where the floor sends two.
- **Releases still show.** They begin at about second 76. The median second's p99 is 4.2 to 4.6 ms before, and 5.6 to 6.2 after. At half the peak they still cost about 1.5 cores. The other end takes a release for a broken link, and a goodbye that said why could spare it that. A longer life for links would only move the cost out of the measured time.
- **The opening** is first contacts: 410 core-seconds of cryptography. Without any, the rest would take 18 s. It needs fewer distinct pairs of nodes, or a cheaper handshake.
- **Memory** was not worked on.

## What failed

- **Two machines gave no figure.** On one, the host withheld 12.8 cores and the floor itself waited 623 ms. On the other the peak ended before its load began, while its cores waited 902 s for the host's, and its error was not kept. Three more were left before any run of Driftline, because the host withheld 5 to 13 cores from the floor. So the final figures are from one machine of seven, and the only quiet one.
- **Other slices for the loop,** of 0.1, 1 and 3 ms, and `SCHED_BATCH`, were set from outside for 5 s each in one run. The withheld cores varied from 0.4 to 4.4 meanwhile, and the waits followed those. It resolved nothing.
- **`SCHED_RR`,** for loops and heartbeat threads, was to show what one queue for all cores gives. The heartbeat threads took all the time, and the loops ran for none of those 5 s. The cluster did not recover in the remaining 40 s, in which more settings were tried: heartbeat threads kept 7 to 22 cores, and watchdogs ended nodes.
