# The load generator: sources draw their own arrivals

Date: 2027-01-04. Commits: `0504df3`; entry in `e85c869`. Numbers: `driftline bench` on `pipelines.toml`, `storm.toml`; the flags were not recorded.

**Problem.** The peak is about 40,000 arrivals a second over 123,000 sources on 2,000 nodes, and the target is a
p99 of 5 ms from when a write was *due*. So the generator has to be open loop, late by far less than 5 ms, and
unable to hide its lateness. It shares the machine with what it measures, and the sources move.

## Who makes an arrival

| option | what it costs | verdict |
| --- | --- | --- |
| The harness draws every arrival and sends it to the source | One message, one reply and two wake-ups each, all through one thread, which must know where every source is. | Kept only for probes |
| Each node draws for the sources that it hosts | Rates change with every move, and queued arrivals need a way to follow their source. | Not built |
| Each source draws its own, from state that moves with it | One timer. The harness sends a rate once, and a stop. | **Chosen** |

Poisson arrivals that each go to a random source are Poisson at each source, so nothing is lost by drawing them
apart. Each is drawn from when the last was due, never from the present. The unbounded queue that the format asks
for is then just a time in the past: it takes no memory, moves for free, and a source that was blocked or frozen
gets exactly the arrivals that a prompt one would have.

Probes take the first path, so one run compares the two. From due to the write's call, on 16 nodes, with 500 arrivals
and 200 probes a second, on a busy machine:

| path | count | p50 | p90 | p99 |
| --- | --: | --: | --: | --: |
| the source's own timer | 5,515 | 98 µs | 220 µs | 928 µs |
| from the harness | 2,000 | 144 µs | 325 µs | 712 µs |

The guess was that the harness's path would be much slower. At this rate it is not, and the tails are the
scheduler's. The reason for the choice is that the harness's work then follows moves and not writes: it used 0.13
cores on `pipelines.toml` (20,000 writes and 500 moves a second), and 0.10 on `storm.toml` (45,000 and 1,900).
Both lags count in the waits. The harness sleeps on a `timerfd`, because a poll's timeout rounds up to 1 ms.

## A probe must reach a source that is moving

Sending it to both ends of the move and dropping the duplicate needs a mailbox on the target for a process that may never
come. Instead the node answers mail once the process has had it, holds it while the process is frozen, and hands it back,
with the new address, if the process leaves. That is exactly once, without numbering. A probe at the moved process follows the move
request on the same connection, so it is written before the freeze. Only a probe that finds its source already frozen by
another move pays one more trip through the harness, and its wait includes that. A stop is held until all earlier mail is
answered, so that no probe finds its source closed.

## Half a million processes

Their state would be 41 GB at the peak, so it exists only during a move: made from a seed in the save, sent whole, and compared in the restore.
The seed changes with each move. `pipelines.toml` (49,600 processes on 200 nodes) peaked at 682 MiB for the whole cluster.

Opening is slower than was hoped. The peak's 400,001 streams, idle and on only 200 nodes, took 63 s on a full machine, and then
held 1,989 MiB; 40,002 streams on 400 nodes took 4.0 s with CPU to spare. A short form of the peak on 2,000 nodes did not finish in four minutes on
the full machine. Every process is placed from its instance's first node, which opens links that its streams do not need; launching each stage from the one
before it would avoid them, and has not been tried.

Sources make one write at a time, as a program with blocking calls does. Keeping several in flight would shorten the
waits behind a burst or a move, and would flatter the figures for ordinary programs.

## What went wrong

The figures are only as good as the CPU that the cluster gets, and the load average does not say how much that is. With
`sched_autogroup` on, Linux shares CPU between sessions, so 400 nodes together count as one compiler. `storm.toml` had 32 of 113,758
moves refused while other work filled the machine, and none in a later run. `rebalance.toml` passed when it got 8.9 and 9.8 cores (the second
with its session's priority raised), and twice broke promises wholesale when it got 6.9 and 7.6: the doors fell half a minute behind, and nodes took busy peers for dead. The
generator does not ease off when the system is slow, which is why this showed. Read `cost.cores` and
`moves.due_to_requested` before believing a tail: the second was 0.08 ms at p50 in the runs that passed, and 3 ms in the others.

That idle run of 400,001 streams also broke promise 15: two of the sixteen readers of one shared pipe got `Lost` with no fault, while the machine
was full. Fourteen runs of those 300 shared pipes alone, some on one core and some with added delay, did not repeat it. Its cause is not known.
