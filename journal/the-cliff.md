# The cliff at the peak, and where the time goes

**Problem.** At 5f87f94b the peak took 1.85 times the floor's cores. With cores to spare, writes that met a move waited 1 to 6 ms at the 99th percentile. With a few less they waited for seconds, though some cores stayed idle.
The *floor* is [a bare program](where-the-time-goes.md) that sends the same writes, receipts, heartbeats and first contacts.

Every run here is the whole `tessel-peak.toml` on a virtual machine of 32 AMD EPYC cores, under `taskset` on 30. That is twice the floor's 14 to 15.7. The machines have no counters of cycles or misses.

## The table, before and after

```sh
DRIFTLINE=target/release/driftline-lab taskset -c 0-29 scripts/profile-bench workloads/tessel-peak.toml --seed N --trace 15
```

Both builds have frame pointers and **neither LTO nor a profile**, which puts the first over the cliff. It is one run each, on seeds 11001 and 11003, an hour apart. Neither broke a promise.
The host withheld 0.1 cores from the first, and 1.1 from the second.

| | opening at de285743 | at 63ee57c1 | load at de285743 | at 63ee57c1 |
| --- | --: | --: | --: | --: |
| Half, 90% and the last of the nodes had finished, s | 34.1, 34.3, 34.4 | 28.4, 28.5, 28.6 | 120.0, 120.3, 125.3 | 120.0, 120.0, 120.0 |
| The limit | 10.7 s | 7.3 s | 120 s on 15 cores | 120 s on 15 cores |
| Cores busy up to the 90%, of 30 | 29.7 | 29.6 | 29.1 | 25.0 |
| Computing, without cryptography | 12.2 | 13.2 | 16.0 | 12.8 |
| Cryptography | 9.4 | 7.7 | 1.7 | 1.3 |
| Sending and receiving, in the kernel | 5.0 | 5.5 | 7.1 | 6.8 |
| Waking and switching | 1.7 | 2.0 | 3.6 | 3.4 |
| The rest of the kernel | 1.4 | 1.2 | 0.7 | 0.7 |
| Waiting for the disk | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle cores | 0.1 | 0.2 | 0.9 | 4.6 |
| Loops of 2,000 that ran; that waited for a core | 24; 1,785 | 23; 1,722 | 26; 620 | 22; 88 |
| Packets; switches, thousands a second | 321; 100 | 372; 117 | 322; 294 | 301; 419 |

The opening's limit is its cryptography spread over 30 cores. The load's is the floor. The nodes' start took 5.7 and 4.7 s, and the drain 5.4 and 3.6.

| median, p99 in ms | de285743 | 63ee57c1 |
| --- | --- | --- |
| All writes | 3.0, 434 | 0.26, 11.4 |
| Writes that meet a move | 17, 35,209 | 0.39, 21.2 |
| A loop's wait for a core | 1.5, 19 | 0.09, 3.2 |
| The slowest 1% of all: a node waiting for a core; running; both asleep | 83%; 2%; 15%, in 71 traced | 84%; 5%; 11%, in 967 |
| Their groups | `build` 62%, the front door 27% | The front door 48%, `build` 18%, `analysis` 15% |
| The slowest that meet a move: their wait before the call | 100% | 38% |

**Why the last were last.** Over the cliff, all of the slowest writes that met a move were in `build`, and three quarters of their ends were on three nodes. They are the backlog of its busiest pipeline.
That makes about 270 writes a second and waits for each, so it falls behind for good once a write takes 3.7 ms on average, which is two waits for a core. A write in a backlog then meets many moves.
So the cliff is no collapse. The mean wait rises smoothly with the load, and the headline jumps when that crosses one pipeline's period.

## Lateness makes little work, and holds little back

Commit fda89297 counts what waits where, and has switches that all nodes obey at once. Seven settings took turns for 4 s each, three times in each of six runs, with a profile and thin LTO, on a quiet host. These are medians of the six.

| setting | idle cores | preemptions, thousands a second | all writes, p50 / p99 in ms | meeting a move, p99 |
| --- | --: | --: | --- | --: |
| As it is | 2.8 | 58 | 0.33 / 5.5 | 6.4 |
| No budget for sending | 2.8 | 55 | 0.37 / 6.0 | 7.1 |
| No admission: no write is deferred | 2.75 | 56 | 0.38 / 6.5 | 7.9 |
| Heartbeat threads have a slice of 1 ms, for 0.1 | 2.8 | 53 | 0.37 / 6.4 | 6.7 |
| That, and so have the loops, for 0.3 | 2.9 | 50 | 0.32 / 5.0 | 5.6 |
| The loops are `SCHED_BATCH` | 3.05 | 19 | 0.31 / 4.9 | 5.8 |
| Heartbeat threads have that slice, and niceness 0 for -20 | 2.85 | 58 | **0.27 / 2.85** | **3.45** |

- **The budget and the admission are not the cause.** Without either, nothing got better. In the calm no packet was paced, and a few a second timed out.
- **Repeats and probes are not either.** Over the cliff the cluster sent 322,000 packets a second, against 316,000 in the calm.
- **Deferring did make work,** on 200 nodes that had too few cores. A node that had been late once put each write off to a second turn for a second, even with idle links. That made 1,100 to 2,500 turns a second without a sleep, against 700, and 10 to 16% of those writes lost their core for over 8 ms between the two.
  Now the four writes that such a turn allows go in that turn. Its own gain was not measured.

A second of the calm has 243,000 wake-ups of loops by a packet, 33,000 by a program's timer, 10,000 by the core's tick and 9,000 by the transport's timers.

## Why cores stay idle

**The floor leaves as many.** Squeezed onto 17 or 18 cores, it left 2.5 to 2.9 idle. Its p99 rose only from 0.45 ms to 0.75, so idle cores are the kernel's doing and are not by themselves a cliff.
Each core has a queue of its own, and a loop that is woken onto a busy one stays there. In the traces, loops that waited for over 2 ms had other loops' short turns ahead of them for 80 to 90% of that time, while 0.7 to 3.2 cores were idle. The kernel's choice of a core was not traced.

**The heartbeat threads' priority doubles the tail** on a nearly full machine, in all six runs above. A guess is that 67 threads a core, each with 87 times a loop's weight, drown the loads by which the kernel places tasks.
It was **not changed:**

- At 63ee57c1, with 4 to 5 cores idle and 0.9 withheld, one run of the same kind did not resolve it. Niceness -20, -10, -5 and 0 gave 3.6, 3.5, 3.0 and 3.9 ms for all writes, and `SCHED_FIFO` 2.9.
- That priority keeps living nodes from being given up under overload. A thread could have it only once it is late, by the lender's alarm, but would then answer up to 0.4 s later as each overload begins.
- With one node on a machine it would gain nothing for that slack.

## A wrong turn

The first trials of the scheduler ran on three cores beside compilers. The same cluster took 2.8 cores in one run and, at nine tenths of the rate, 1.6 in the next. Nothing about queues can be learnt so, and they were repeated on the whole peak.

## The build

Splitting functions into hot and cold parts and a better placement of blocks (`-split-machine-functions`, `-enable-ext-tsp-block-placement`) gained nothing: 26.5, 25.5 and 26.1 cores, in turn with 26.3, 25.9 and 25.1 without.
The training now has 130 nodes for 40, so that the mesh's code for large clusters is not compiled as cold. That was not measured alone.

## What stands in the way

- **The kernel takes 11 cores** at the peak, about as much as for the floor. The target leaves 10 for everything else, of which the floor itself uses 4.7.
- **The rest is flat.** A turn runs once through six layers and [finds each cold](what-a-cold-turn-costs.md). No function has over 0.7 cores.
- **An idle node still sends 24 packets a second,** since [each rate is a term of a deadline](what-a-node-costs-for-being-up.md).
- **The opening is moves,** at 15 to 17 packets for each stage that starts elsewhere, and [two checks of signatures](a-signed-handshake.md) on each side of a first contact.
- **The cliff has only moved.** A machine that is full enough for a write to take 3.7 ms on average still has it, since a returned write must be on two nodes.
