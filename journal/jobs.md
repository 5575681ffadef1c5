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
If one keeper has lost only stdout and the other only stderr, what was still in the stream of stderr is lost. The next section replaces this design.

The tests of a keeper that was given up failed in about a quarter of their runs. We infer that its node was then also the standby of the job's streams, which is the open fault of a cut without the arbiter.
They were made to move that keeper off the standbys first, which hid the fault. That is [undone](bug-the-keepers-tests-failed-by-chance.md).

## Keepers pool their streams, in place of ranking their losses

Three faults had one cause: a lone keeper took its old peer for dead. So of two with different losses one exited with a stream that the other needed; one that had been given up called a running job lost
after its head start of 15 s; and one that woke after `jobs remove` won the next term, and listed the job again.

| | |
| --- | --- |
| A longer head start, or finer ranks | No time is long enough, and no order serves two keepers that each have what the other lacks. Not built. |
| A keeper with a loss never bids | Its saved output would have one copy, and no reader, for as long as its peer is away. Not built. |
| Any keeper may win, and the loser passes it the descriptors that it lacks | Chosen. The ranks, the head start and the slowed reading are gone. |

The loser's descriptor fits because a lone keeper reads no further, so the stream still has all that the winner lacks. The loser's last chunk goes along, in case the stream has ended for both.
A keeper that was given up still reads saved bytes, so at its quota it may not have met its loss yet. Each therefore waits for a loss on every stream, and asks for any that shows one.

The pair lists the keepers that it has replaced. One leaves the list when it has handed over, when its node has restarted or is declared dead, or when a command finds that it was killed.
While the list has any, a stream that both have lost is in doubt, and the job is `unreachable`. The end of a lease is no proof, since that is just what befalls a node that lacks only the arbiter.

For a removal, to refuse it while the list has any would have been simpler. But then one dead node would keep jobs and their quotas until an operator came. So the keepers drop all else and stay as a tombstone.
A keeper that wakes believes for a moment that it has a peer. So it now greets a command only after a round trip with that.
The first form left a tombstone whenever the second keeper had gone to the caller's node and that was killed, which an old test caught. Keepers now avoid the caller's machine, as stages do.

Different losses of two keepers are tested only on `Source`, since we found no cut that stages them. Real nodes test the handover of all streams, the doubt and the tombstone.

## A job failed where it should have waited

Without a verdict, limit C ends an empty shared stream, and gives up a write that has been sent. That suits a caller, who is owed an answer in 5 s. But a job's streams are shared only because it has two keepers,
and are mostly empty. So a cut of one keeper during an outage of the arbiter killed stages that had no fault.

| | |
| --- | --- |
| Stages write to each keeper apart, or connect again | Each write would need a number, and the keepers an order for the stages' stderr. A stage that is cut off could not know whether it has been called lost. Not built. |
| Keepers leave one byte unread | It does nothing for a sent write, and a stream that is never empty has no end. Not built. |
| A stream can be made *patient* | Chosen. A flag in the ledger makes it take the paths of a stream with saved bytes, so the failover has no new state. Its writers are told not to give up. |

A scenario tries a pause, a cut, a crash and a loss of power of either copy, and both orders of healing. At first 6 of its 128 cases failed, for an older fault: a holder that was back dismissed its standby at once,
which then answered the writer that had waited there with `Gone`. A parked frame now remembers its holder.
Then 8 of 1,600 cases failed. In each the arbiter came back while a copy was still cut off from all nodes but not from the arbiter. In the two that we traced, that copy won a round.
That is open, and `patient::a_sent_write_outlasts_a_cut_of_a_standby_that_has_the_arbiter_back_first` shows it.

A job's commands and its new copy still wait for the arbiter. Two keepers that are cut apart look dead to each other, and if both went on, each would free bytes that the other needs.

## The audit of these changes

Eight of the `jobs-` plots first found that 3 removals among 130 jobs called the job unknown: its keepers had exited before their answer went out. `jobs remove` now asks whether the job exists beforehand.
With that fixed, all 24 plots passed, with seed 508, in the dev profile, on three cores of a machine whose load was 140 to 240. They ran 420 jobs.
The test of the tombstone also showed that a command could join a paused node of its machine, and wait there. It now takes one that has just answered.

## A forgotten verdict lost saved bytes

In the audit's plot `jobs-arbiter-restart`, with seed 604, the only standby of a job's streams lost power, and two of the arbiter's members restarted 0.2 s later.
By limit C the streams failed with `Lost`, and their saved bytes went into a salvage. The keepers closed them, so `attach` gave 436,990 of 441,086 saved bytes. It also said that the stages were lost on their nodes, which were well.

| | |
| --- | --- |
| Keepers call `Recover` | Its bytes have no offset, and include copies of unconfirmed reads, so a keeper cannot tell which it has. Not built. |
| `Recover` also gives the offset | It gives each byte to one reader. The keepers would have to exchange bytes, which would have one copy meanwhile. Not built. |
| A patient stream's salvage serves `ReadAt` | Chosen. Its writes keep their offsets, a read frees nothing, and one past the last byte fails with `Lost`. |

Limit C forbids a read because it might repeat a byte, which a read by offset cannot. So both keepers read on as before, and no message has a new form. Other streams are untouched.
A stage whose reports end in `Lost` is now said to have lost its stream to the keepers, and not its node.

`saved_output_outlives_the_death_of_a_standby_as_the_arbiter_forgets` stages the fault on real nodes, with a job at its quota, and lacked 253,952 bytes before this. A scenario in `patient` kills either copy, with readers at different offsets inside a write.

## A sound stage lost its stream when a cut healed

`a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down` failed once in CI and in 1 of 24 more runs: `attach` said that the stage was lost on a node that had no fault. With traces, 2 of 20 runs at once on three cores failed so.
In both, the stage's *write* of a report failed with `Lost`, which `ClientLine` takes for a hang-up, so it killed its program. Our first guess, a race in the keepers' handover, was wrong for those two: the stage was dead before any handover, and the keeper that had not been cut off won.
In the two untraced failures the other keeper won, so they may have a second cause.

We infer that the holder which was cut off evicted the stage's writers, where it should have spared them (`evict_with` and `ask_spared` in `inbox/whereabouts.rs`). The core was not traced.
In CI's run and both traced ones the streams stopped waiting before the arbiter served again, so this is not the lost round described above. A stage cannot get a lost writer back, so the fix belongs in the core.

One more of those 20 runs failed otherwise, and was not explained. The stage reported its exit, but only one keeper met the end of its socket, and `jobs cancel` gave up, saying that last writes wait for a reader.

**The cause, found later.** The simulator lost the writer in 1 of 400 such healings. The holder heard from the standby's *node* before the standby itself had spoken, so it was no longer parted from it, and evicted the seats that it had spared
before anything had asked them back. A patient stream now asks them once more. Other streams do not, since that would put their errors off.
After that, 3,200 seeds of `patient::an_idle_writer_outlasts_a_cut_of_the_holder_while_the_arbiter_is_down` passed, and so did 48 runs of the test on real nodes.

**Once more,** that test failed in 1 of 3 runs among 14 at once on three cores. The holder had its standby back, and lost its ends a second later. We infer that its link to the stage's node came later, and that asking once was not enough.
In the simulator, a healing that gives the holder its standby 1 to 2 s before the other nodes lost the writer in 64 of 64 seeds. The holder of a patient stream now goes on asking for 3 s, which leaves 16.
Those had [another cause](bug-a-standby-turned-a-jobs-writer-away.md).

## A listing waited three times

The audit found that `jobs` took 9 to 13 s with a keeper's node paused and the arbiter down. It waited for that node for the ids, and then for each job in turn, and for the node again.
It now asks eight jobs at a time, each as soon as any node lists it. Test: `jobs::and_so_does_a_listing`.
With 60 jobs an independent test still saw 24 to 29 s, which a test of the same steps did not reproduce.
It also says so if it could ask no job, as at the quota of processes.

## Costs

- Output is read once. To keep it for replay, read output of one job would have to give way to unread output of another.
- Commands poll, up to every 250 ms. A keeper so needs no timer while its job rests.
- Nothing is on disk, so a job that has lost both keepers cannot be told from one that never was. The error names both.
