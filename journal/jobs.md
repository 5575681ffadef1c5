# Jobs: who stands in for the caller

**The problem.** Every pipeline needed a live `run`, and died with its machine: a stage kills its program when its socket to the client ends, and only the client read the output and learnt the status.

## Options

Only the last was built. The others were rejected by reading the code.

| | why not |
| --- | --- |
| Run `driftline run` itself on another node | That moves the single point of failure, and a client holds its node's drain up. |
| Leave the output in a FIFO | It has two copies, but stops its writer at 1 MiB, so `wait` would hang on ordinary jobs. And 32 such jobs would use up a node's `shared-budget`. |
| Make a job a service with one-shot workers | A service's log is in one leader's memory and starts again with each leader, and workers are replaced, where a stage must run once. Its disks hold only the definition. |
| A leader that copies the output to a follower | It needs a second replication protocol, with a takeover in the middle of a chunk. |
| Two equal keepers that each read the streams | Chosen. |

## The design

`ReadAt`, made for `run` on a drained node, copies bytes and frees only those before its offset. So each keeper reads for itself, and only while its peer has reported as much.
Every byte is then in both keepers or still in the shared stream, and the keepers exchange nothing but offsets. Stages' reports travel the same way, so a stage does not know that its caller has gone, and the core is unchanged.
A keeper is an ordinary movable process, which is all that a drain needs. Its listener has a name of its owner's, which is all that privacy needs.

A keeper that loses its peer starts a copy of itself. If the peer is only paused, both would. That could give no wrong byte, since offsets are absolute, but the stale pair would call the job lost.
So one must win first, and an end counts only when both keepers have met it at one offset.

| the election | from `kill -9` until `jobs` shows two copies of 30 MiB again |
| --- | --- |
| As services do: give up the job's name, and bid for it | 10.2 to 11.0 s in six runs. The dead node keeps the name until its lease ends. |
| Bid for a new name, that of the next term | 4.1, 4.7 and 5.2 s |

The first was a wrong guess: it was chosen because the code was there. With the second, the winners must go on holding the names of past terms, and hold the last eight.

Those runs had eight nodes on loopback, in the dev profile, on a few cores of a busy machine. There `run --detach` took 28 to 65 ms, or 0.85 s when it had chosen a dead node. Keeping 30 MiB took 0.17 to 0.35 s, and `attach` gave it back in 0.09 to 0.45 s.

## What else showed

- A stage whose chosen node had just died started on the caller's, and would have died with it. `run --detach` now moves such a stage to a keeper's node, and warns if that is refused.
- Ten runs with a reader attached, six with pauses of 3.5 to 13 s of keepers' nodes and four with a kill amid moves of the keepers, all gave the right bytes and status, and ended with two keepers.

## A keeper that had been given up won

The [audit](audit-of-the-promises.md) cut one keeper off while the other lacked the arbiter. After the healing the first won the term, the sound one exited, and 268 kB of saved output were gone.
The design had assumed that a keeper which was given up cannot duplicate its streams. It can: only a read tells it of the loss. So each keeper now tries a read that frees nothing before it bids.
That alone only put the loss off by the head start of 15 s. So a keeper that has all its streams no longer exits for one that has lost some. It ends that one, and bids for the next term.
The first form of that failed its test: the winner had read on in the streams that it still had, and so freed their bytes. So a winner that had lost one stream was made to give up all, which was wrong too; see below.

`jobs remove` left 2 of about 350 jobs alive with status 0, since a keeper replaces its peer in about 10 ms, between two surveys. It now first tells both keepers to start no other.

## A failed job lacked saved bytes

The audit cut one keeper off for 6.5 s while the arbiter was paused. The job failed, and `attach` lacked the last 4,096 saved bytes.
Without a verdict an empty stream ends, as a stage's socket mostly is, but one that has saved bytes waits. So no keeper had all its streams, and the winner closed an output that still had bytes.
`saved_output_outlives_a_cut_of_its_holder_while_the_arbiter_is_down` stages that with a job at its quota, and lacked 245,760 bytes.

| | |
| --- | --- |
| Read on as usual | It frees bytes that a sound rival needs, as above. |
| Copy the rest without freeing it | Such a read must name the stream's first offset, which the lost peer may have moved. Not built. |
| Hand all unread output to the rival | It can be 32 MiB, and needs a protocol of its own. Not built. |
| Read on only when commands have had all earlier bytes | Chosen. A rival can then lack one chunk at most, which comes in the answer to `GiveWay`. |

A keeper that was given up can lose an output that its peer still has. So losses are ranked: stdout, then stderr, then reports. The worse one bids later, and gives way if it has won nonetheless.
No test stages two keepers that have both lost something, but not the same. Nor does one stage a winner that has read on before it gives way; only the arithmetic of that has a test.
If one keeper has lost only stdout and the other only stderr, what was still in the stream of stderr is lost.

The tests of a keeper that was given up failed in about a quarter of their runs. We infer that its node was then also the standby of the job's streams, which is the open fault of a cut without the arbiter.
They now move that keeper off the standbys first, and 20 of 20 runs of the keepers' tests passed.

## Costs

- Output is read once. To keep it for replay, read output of one job would have to give way to unread output of another.
- Commands poll, up to every 250 ms. A keeper so needs no timer while its job rests.
- Nothing is on disk, so a job that has lost both keepers cannot be told from one that never was. The error names both.
