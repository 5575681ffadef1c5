# Errors and refusals without a cause

Date: 2027-01-05. Commits: `9fc7fde`, `de80680`, `4146421`, `4e81e07`, `2840198`, `93240ad`, `5585aeb`. Numbers: `cargo xtask sim` at `b8e29c7`, 1.8 million seeds from 100,000,000, 1,100,000,000 and 2,100,000,000.

**Problem.** Half of the seeds that failed had an error or a refusal that no fault explained. Six of those were in runs that allow no error at all: three in this sweep, and three in
[the one before](seed-sweep.md). Each trace was cut down to its faults, its lost nodes and the moves of one inbox, and sorted by hand. The counts are of 99 seeds, and are approximate, since a seed can fit two stories.

## What was wrong in the core

Each has a scenario in `lab/sim/tests/scenarios/found/` that fails without its cure.

| seeds | what happened | cause | cure |
| --: | --- | --- | --- |
| 12 | A local write ended as `Unknown` | A suspected mirror was replaced only by a node that was not draining. The last such node drained meanwhile. | A draining node is better than a suspected one. |
| 2 | A passed end was lost | Its sender missed the receipt, got it from the carrier's next holder, and named that as the next keeper. The message had been read before the move. | The ledger remembers where its last 64 passed ends were read. |
| 2 | The same | A deposed holder names the standby that beat it, which may have lost to another since. | That standby remembers who won. |
| 1 | The same | A tick answered held questions after a takeover, and before the event that takes up the ends in its messages. | Questions are answered first. |
| 1 | A writer was lost after a short cut | A tombstone went for an attach that a failover then undid. | A floor counts only once the standbys have it. |
| 1 | A reader was lost after a short cut | A deposed holder could not find its writers, an unrelated node was lost, and it ended the stream. | Only writers that the mesh has lost end it so. |
| 2 | A living name was missing | The name's handover overtook a commit that stood behind a repeated seal. | A commit travels in the handover's lane. |
| 3 | A connection was refused in a short cut | One dead desk let every suspected desk be passed over. | Only after three seconds of waiting. |
| 2 | Two ends that had left one node never met | Its frames were cut and its heartbeats not, so it was never suspected and nobody looked anything up. | Stuck frames start lookups too. |
| 3 | A move was refused as `TargetSilent` | It was called off so that its process could hear of a loss, and the target was only slow. | It says `NotQuiet`. |

About 30 more were in the mesh: a healing of a fraction of a second reset neither of its clocks ([mesh.md](../docs/mesh.md)).

**A guessed keeper.** Three of these are one weakness: a keeper names its successor from what it knows, and that node's "gone" is final. Other cures were weighed by reasoning.

| option | why not |
| --- | --- |
| A read is confirmed only once the ends in it have attached | A fault on any of their streams would stop the carrier's reads, which then cannot time out. |
| The sender stays until a later keeper has attached | If all later keepers die, the seat waits for ever. |
| The losing standby tells the inbox who won | It may have a message that the winner never got, whose sender still keeps the end. |
| **The node that is asked in error remembers a little, and says where to ask next** | Built. A wrong redirect only costs a question. It is bounded by count, so a carrier that moves twice while its first holder cannot be heard can still lose the end. No seed has shown that. |

## What was wrong in the checker

In these a long fault really was in force on a node that the stream depended on. Each change has a planted history beside the nearest one that still fails, in `tests/checker/bounds.rs`.

- It counted only the time that a stream had itself spent across a cut. An end that comes onto a node in the fourth second of a cut is lost with that node, and is owed the error by then.
  A fault that healed before the end came still excuses nothing, as [excuses.md](excuses.md) decided.
- It demanded a failover of a holder that could still agree with its standby: one that was cut for large packets only, or for heartbeats only. [The audit](audit.md#the-fifth-audit) held that the checker was right, and that is now a known failure.
- It missed some dependencies: a caller whose `connect` had not returned, the target of a reader's move, a claim that a dead sharer had sent, a duplicate that an exit had cancelled.
- It took an arbiter that had forgotten during an outage to be good at once afterwards, and a reader at the end of its stream to have outlived a fault that it could not have seen.

**Wrong guess.** That a sharer which is cut off may see its writer lost before it is lost itself, since both are true. A test forbids that on purpose, and it stays a failure.

## Three million more, at `eb7cafa`

65 seeds had an error or a refusal without a cause: 22 in a million, where it had been 55. One was in a run that allows none, and two more such runs failed through the mesh or a drain.

| seeds | what happened | cause | cure |
| --: | --- | --- | --- |
| 12 | A writer that closed in good order was reported lost, or a reader was lost beside a healthy holder | To cure a late error, a sharer had been made to act on its own loss of a writer whenever its holder was out of step. That holder may have heard the writer since. | Taken back. The late error is a known failure again. |
| 11 | A cut with a way round lost a stream | The simulated arbiter dropped nodes from the roster sooner than the real client does. | The simulator follows the client. |
| 5 | A sharer was told of a lost writer that went on | Its holder was cut off and had been deposed, and lost the writer's node a moment before the standby's. | While an election is open, such news waits for the standby. |
| 3 | A node lost its peer 0.1 s after waking | A link had opened just before the pause, and used up the one reprieve for that proof. | A reprieve that puts no deadline off does not count. |
| 1 | A local write ended as `Unknown` beside a healthy node | The best candidate for a mirror was one that had yet to answer its offer, so nobody else was asked. | Those are left out. |
| 1 | A write got `Lost` for `BrokenPipe`, after a short cut | A deposed holder collected a cycle and told its readers at once. The successor took them for lost. | No cycle is collected until the standby agrees that its last other reader has gone. |

**Wrong guess.** That an earlier error is always the safe side. A report of a lost writer is final and stays with the reader, so one that is made on less than the holder's word turns a clean end into a failure.

**Listed, not cured.** The mesh times the silence of a pair of nodes. If a long fault heals too briefly for a probe, a stream that needs the pair only from then on shares the loss. To time each stream's own
silence would bring the countdowns back.

**Neither cured nor listed,** each seen once or twice: a move refused for a dead peer that only a passed or just accepted end names (112813509, 112806290); a move left unconfirmed because its target was drained and
switched off before its last word had crossed a lossy link (2111053133); a refusal whose reason a reset lost (112592733); two crashes in one zone 0.6 s apart, which beat a copy in another (100405437, at `b8e29c7`).

## Two million more, at `49b2751`, half of them on channels

153 seeds had such an error or refusal. 108 were moves that were refused with no fault, all on channels with packet loss. A move whose frozen process had news waiting, even of a broken pipe, gave its other node up after 200 ms
of silence, which is two lost packets. It now gives a node that is in step 2.2 s (`62f4451`).

One seed lost a passed end in a short cut (121167429). A deposed holder had failed to find its readers, so that the ends in its messages seemed to lie in a cycle, and their healthy inboxes closed them. The first cure above had
covered only the holder's own readers. Two seeds lost a shared stream because the standby that had just won it crashed, while another standby with a whole copy had let go (3121862183, 4120952821). That is not cured.
It is on the list of known failures, and so now is the move that a drained target leaves unconfirmed.
Of the 218 such seeds of the last two sweeps, about 30 still failed outside the list on the core of `5585aeb`. Most of those were not traced.
