# Stalls, leaks, and writes that seemed to lack a copy

Date: 2027-01-05. Commits: `7910c03`, `bbe415b`, `8dc5e1c`, `9c438f7`. Numbers: `cargo xtask sim` on 1.8 million seeds at `b8e29c7`, and on 3 million at `eb7cafa`.

**Problem.** [The sweep of five million seeds](seed-sweep.md) left three writes that seemed saved without two copies, a process lost in a move, and some 130 waits, leaks and needless
elections. A seed replays only at its own commit, so each cure below has a scenario that was seen to fail without it. Most are in `found/stalls.rs`.

## The writes and the process

| seed | what happened | whose fault |
| --- | --- | --- |
| 74179160 | A standby took over, and appended and granted a write in one step to a frozen reader. The deposed holder then woke and appended it too, which was the first that the simulator saw of it. | The simulator's rule. |
| 76620529, 101712680 | A paused node's kernel delivered the write, or its receipt, when a cut healed. | The checker's: it looked only at the first and the last instant of the call. |
| 74784692 | The reader's node had the write and fell silent. The holder passed its word on. | The checker's. |
| 101133209 | A crowd's write was granted to a reader that was closing, and had reached no reader's node. It counted as begun, and so returned as saved and not as a broken pipe. | The core's. A grant that rejoins the queue now takes that back. |
| 78531693 | A target was paused before it heard the commit. Its source was drained and switched off, and the arbiter forgot just as the target woke. | The core's. |

The last had been taken for a crash, and so for limit B. But no node had crashed, and a drain is to harm nothing.

| option | why not, or why |
| --- | --- |
| Count a node that is switched off as dead, under limit B | It makes the drain's promise depend on the arbiter's memory. |
| Let the target run the process once its source is known to be dead | The source may have won the forgotten verdict, and moved the process on. |
| **The drain waits until the other side is back or has restarted** | Built. It deletes the record of when the arbiter forgot. The price is a drain of up to ten minutes, if a node died in the middle of a move with the draining one and is not restarted. |

Left: if two sharers close in the middle of their reads, the earlier grant is set aside and not put back. A crowd's write in it may still return as saved. No seed has shown that.

## Waits and leaks

| what happened | cure |
| --- | --- |
| After a wait of 4.4 s for one loss, the search for a mirror asked each dead node in turn, for 300 ms each. | A suspected node is passed over at once. |
| A node without the arbiter knew only dead nodes, and found no mirror though a stranger was talking to it. | Any node that answers will do then. |
| A deposed holder and a stale standby redirected to each other for ever. | A standby that loses its own question knows that no new term has begun. |
| A passed writer's first keeper waited for ever for the receipt of its close. | It is told when the seat goes. |
| A failover put a passed reader back into its message, beside a forward that knew only the dead holder. | That forward is given the new address. |
| A standby asked the old holder during a swap, heard that there was none, and started an election. | The old holder does not answer while it stands by itself. |
| A stale standby on the holder's own node kept the name of a FIFO that had ended. | Every join makes it ask. |
| An opening went back and forth between a standby and a holder that only its own node had lost. | It fails as lost if the arbiter still hears that holder. |
| A draining node's own desk was never told that its sharer was idle. | Every desk at which a station is signed in is told. |
| A connection waited for a second dead desk, because the first had left the roster. | Any loss counts. |

**The model of the arbiter was harsher than the real one.** After it had forgotten, nodes saw a roster with most of the others missing, and so had no relay and no ages. The real client keeps the
absent for four renewals. The model now does too, and the core's own copy of the former roster is gone.

## The model of the standbys

[`standbys.pml`](../models/standbys.pml) now has a renewal and demotions, and asks that the nodes never all give the inbox up. It holds, in 1.4 million states. With either of the two holes put back that
[a reading had found](overlapping-faults.md) and the old model had missed, it fails. It still has no dismissed standby that lives on, and no refused question.

## Not cured

Four entries of the list of known failures remain.

- **One fault after another.** A move waits up to 2.6 s for its nodes to be in step, and a second fault can start that anew. So can a second dead desk or keeper for an opening. The process runs meanwhile.
  To refuse such a move after four seconds would have passed the checker and helped nobody. To wait only for the process's own peers would be the real cure. It needs the target's proof of each of them
  to be fresh at the seal, and a mistake there loses streams.
- **A target that gave way and then won** cannot know whether its source heard it give way, and stays frozen until they are in touch. It was seen once.
- **A move that begins only when a peer is lost** has 0.6 s left, which is too little at 10% loss. It waits for the last move to settle, and that for the dead peer.
- **Writers that take turns.** With room for one write, dozens of writers and lossy links, a turn can take over 5 s to come round. In 19 such seeds the stream carried 18 to 46 writes in those seconds.

Not listed: an opening of a name whose inbox is sealed in a move in doubt waits for that move (121919356 at `49b2751`).

**Wrong guesses.** That the beaten standby's tombstone could name the last epoch of its term. It then asked after that rank, which any standby of the term might yet reach, so it was never answered, and 21 drains in
two million seeds did not end. And that a few lost datagrams make a new node look absent again, so that a waiting move should keep probing it. No scenario showed that, and it was not built.
