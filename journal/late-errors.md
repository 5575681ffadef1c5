# Making the five seconds true

Date: 2027-01-04. Commits: `42b7996`, `e2e1937`; entry in `4f7df97`. Numbers: `driftline bench` on `overlapping.toml`, `rebalance.toml`, and `cargo xtask sim`; the flags were not recorded.

**Problem.** Real nodes had told a reader of its writer's death after 11.2 s, and others after 6.93 and 5.11 s. No history had been kept, and a
million seeds showed nothing like it. The checker excused all but the first, so nobody knew how late errors really were.

**Wrong guess.** That switching the excuses off would show plenty. It failed 12 seeds of 10,000, because a random run seldom has anyone waiting
when a loss is due, and seldom has its second fault in the last second of the first.

**Vigils.** Seeds from 1,000,000,000 on are aimed. At each fault every process starts to watch each descriptor. Moves and further faults are planned for
the 4.5 s that follow, half of them for the last 1.5. And a node that wakes from a pause says that it is behind, as the daemon does and the simulator never had.
The 711th vigil was the 11.2 s. Failures in 40,000, before any cure:

| the checker | failed |
| --- | --- |
| as it was | 20 |
| no excuse for a frozen process | 81 |
| none for a further fault on a shared stream | 30 |
| none for a pairwise cut, a cut of links alone, an orderly close or a late call | 21 |

## What was cured

Each row has a scenario in `scenarios/late.rs` that fails without its cure.

| cause | cure |
| --- | --- |
| A node wakes from a pause to a queue and says that it is behind. Countdowns then wait for the peer's signs, which is to say that they start afresh. For a writer that died in a move, the signs were those of its old, living node. | A node must stay behind for 300 ms. A node that a reference has left vouches for nothing. |
| A frozen process hears nothing, and its move waited 2.5 s for a silent target, or 1 to 1.25 s before asking the arbiter. | With news waiting or due, the move probes its target and gives it 200 ms. |
| A second move waits for the first to settle, which it does at the very moment of the loss. It then froze the process for a target that had died meanwhile. | A move that has waited asks for a proof first. |
| Only a shared stream's holder knew that a loss was due. If it failed just then, the failover came on top. | Forewarnings, below. |
| A descriptor in a message whose outcome was unknown began a new countdown. | It is given up with the message. |
| An accept waited 4.4 s on a claim at a node that it could not reach, and could then claim there again. | After 2.6 s the claim gives way to any other caller, and a suspected node gets none. |
| A caller that moved forgot its listener, and asked an arbiter that it could not reach. | The listener travels with the call. No query starts too late to fail in time. |

That the 6.93 s and 5.11 s were among these is likely and **not proven**. So it is with the audit's connection that waited 6.7 s, and the last two rows.
The 5.22 s after a healing is still unexplained. On a machine of its own, 200 runs of that test took 0.32 s at most. Eight runs of
`overlapping.toml`, four at a time on eight cores, read 5 to 9.5 s, and two at a time 0.4 s at most. So a shortage of CPU is enough to produce such a figure.

## Calling a move off for a loss

Calling it off whenever a loss is waiting would make the five seconds unconditional. But a large process whose peers come and go, such as a worker
whose clients reset their connections, could then never move. So a move that is only slow goes on, and a long save still delays the news.

Not starting a move while a countdown runs was rejected too: moving is how a process gets away from a cut.

## Forewarnings

Compared by reasoning.

1. *A shorter deadline on shared streams,* whose signs are more frequent. It would take the slack from a writer whose move needs the arbiter.
2. *The standby reports the loss.* It cannot know that the writer has not come back, so that would be a false alarm, with the writer not fenced.
3. *The holder forewarns, at 2.6 s.* Every end then counts down, and reports the loss 200 ms after it was due unless the warning was taken back. A reader that does so
   condemns the writer, so the report is always true. The writer was silent for longer than a brief fault, so it may be lost.

The third is built. It went wrong four times, each found by a seed or a real run. A condemnation was lost in a swap, so it is now repeated until the inbox counts
it. A sharer that had just attached missed the warning, and was told after 6.23 s. A warning was taken back too slowly. And one from a new
holder was overdue on arrival.

## What remains, and why

- **A process that is sealed, and reaches neither the other node nor the arbiter,** must not run. `overlapping.toml` still
  shows it: 6.1, 8.5, 8.6 and 10.0 s in the four that were traced.
- **A moved writer's seat takes up its new node's older signs.** That is a defect: see [the last campaigns](fault-campaigns.md#not-fixed).
- **A blocked read on a shared stream waits for a failover,** since that may bring saved bytes.
- **A sharer that is cut from its holder before the forewarning** cannot know of the first loss, and has only its own deadline.
- **A cut of TCP alone** is unchanged. Counting from the first unacknowledged byte would bring the sender under 5 s, but not the receiver.
- Without the excuses for a pairwise cut, a cut of links alone and a late call, three more seeds of 300,000 failed, so they stay. Without that for an orderly
  close, three more vigils of 60,000 did.

## The checker

[docs/history.md](../docs/history.md) has the rules. A lasting fault used to excuse any wait on a shared stream for as long as it lasted. With 5 s from its start
instead, about 30 seeds in a million failed, with waits of 5.0 to 6.3 s: connections that were refused late, and streams that failed over and then ran out of time.
Those are real misses, and not all are cured. The bound is 7.5 s, which still catches the 13.6 s that the old rule hid.

# A shared pipe whose readers all move at once

In `rebalance.toml`, writes to `queue` that met a move waited 80 to 100 ms. **It is no timer and no missed wake.** With 200 readers moving on 200 nodes, writes stopped for just as long as
the moves took to freeze, one after another: each target opens a link to the holder, and the holder's one thread took the steps of those handshakes in turn with its links.
If the inbox then swaps, its new holder needs 200 links more.

Handshakes now wait apart, oldest first, and get one step a turn. A swap tells the writers first, and dials no reader that is dialling.
p99 of such writes in ms, on one 8-core virtual machine, alternately:

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 73 | 58 | 31 | 188 | 68 | 228 |
| after | 66 | 40 | 48 | 67 | 76 | 66 |

On two other such machines the difference was lost in the noise, which reached 900 ms. So this is **no cure**. A writer that is itself moving still dials at the back
of the crowd. That needs cheaper handshakes, or one that says whom it is for.
