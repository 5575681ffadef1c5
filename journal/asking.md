# Asking in place of counting down

Date: 2027-01-05. Commits: `62af9d4`; entry in `0798d09`. Numbers: `cargo xtask sim --seeds 20000`.

Replaces the countdowns of [signs-of-life.md](signs-of-life.md) and [late-errors.md](late-errors.md). The layer below is in [../docs/mesh.md](../docs/mesh.md).

**Problem.** Every reference and seat had a countdown, and a countdown cannot tell a slow answer from none. The full peak on that core (seed 601, 120 s) gave
247,397 violations, all lost streams, hangs and refusals, and none a wrong byte. One pipe over 10 Mbit/s was lost ten times of ten when its writer moved. The core had 72 named
timers, most of them ways to extend a countdown.

**Decision.** Each end names one node and waits for it. Only the mesh's `Lost` ends the wait. The hard part is not the waiting but the word "gone": it used to be
a guess that a retry could mend, and now it is final. So most of the work was finding every case in which a node knows nothing *yet*, or nothing *any more*.

## When may a node forget?

| option | why not, or why |
| --- | --- |
| Tombstones for 30 s, as before | A deadline that ends in a loss, only longer. A drain would have to wait it out. |
| Forget at the move's `Settled` | Right for a sole reader's move. A swap and a failover have no such message, and a descriptor in a message keeps an old address for as long as it lies there. |
| Ask the next node "have all seats attached?" | With an inbox that hops faster than the question is asked, the answer at the head of the chain is always no, and the tail is never freed. |
| **Each seat records the oldest address that may still be used; ask for the least of those** | Built. It is one batched question a second for each next node, it frees a chain from its tail, and moves, swaps and failovers share it. |

These were compared by reasoning, not by measurement.

## Descriptors in messages

A passed descriptor is taken up by a new keeper with the address that is written in the message. Four designs were thought through: the new keeper fetches the address from the old one (a round trip, and
a three-party chain that must survive moves of the middle); the old keeper freezes while the message is in flight (two more states); the directory mends stale addresses (needs a deadline); or
**the address in the message is rewritten once a second, and tombstones stay until it has been**. The last reuses the floor and a report that already went out each second.

## What went, and what stayed

- **Forewarnings went.** They let each end of a shared stream count down, in case the holder failed just before a loss was due. They could never cover a holder that failed before warning,
  which is why limit D exists, and with that limit they add no promise. They had gone wrong four times. The cost: in that double fault the error now comes up to 5 s after the holder's fault, where it often came sooner.
  It is also late for a sharer that is itself cut off from a healthy holder in that time, which limit D does not cover: that is a known failure, and forewarnings would cure most of it.
- **A claim no longer gives way** after 2.6 s to another caller, since that was a deadline that lost a connection. So a caller that dies in the middle of an accept holds that accept for 4.4 s. This is a regression in
  time, inside the promise.
- **The directory stayed.** The first plan deleted it, since whoever arrives asks. But a sharer that leaves the holder's node as that dies names the dead node, and so does its seat at the standby. One crash
  would have lost saved bytes whose reader survived. It is now used only on suspicion.
- **Heartbeats between a holder and its standby** are one for each pair of nodes and no longer one for each inbox. In an inbox's own lane they wait behind a 4 MiB feed, and at 1 Mbit/s every large write would start an election.
  The price is that everything which silence used to reveal must now be said: a standby that has gone, a holder that has, a demotion that a reset lost.

## Slow or dead, for an election

At first an unanswered heartbeat started an election or a doubt after the old 0.7 to 1.25 s. On real daemons at 1 Mbit/s one retransmission was enough, and healthy moves were refused. Waiting for the mesh's own suspicion
(1.8 s and more) leaves too little for an election at the arbiter. So the core asks the mesh to probe, which its heartbeat thread answers however busy the node is. A node that answers gets two seconds more.
Links that are saturated still refuse a move now and then: 13 times in two rounds of the audit.

## What the simulator found

`cargo xtask sim --seeds 20000`. None of these had a wrong byte. The first run failed 34 seeds of 2,000, most of them through a checker that did not yet know of detours.

| what happened | cause | cure |
| --- | --- | --- |
| A node's loop never ended | A backlog asked all desks again whenever one answered, and one desk was local. | Ask only those that are behind. |
| A seat waited for ever | A duplicate was killed before it heard of its seat, and so said nothing. | Every end that is not the holder's doing is reported. |
| A healthy writer was reported lost | A deposed holder asked after a writer that had closed at its successor. | Such a loss is news only once the standby agrees. |
| A pause of 1.2 s lost a FIFO's writer | A joiner left the paused keeper for a stale hint, heard "gone" there, and the keeper then gave it a seat. | It goes back to the node that has yet to answer. |
| A cut of 1.3 s lost a reader | A standby that lost its election kept no tombstone, though a swap to it was under way. | It keeps one. |
| The cure for that lost another | The tombstone guessed that the winner had begun a new term. If the holder wins it does not, and references then ignored its later addresses as old. | Redirect with the last rank that is known to be true. |
| A move waited 6 s for a standby | A demotion was lost in a reset. The old pulses had repeated it by accident. | Say it again after a reset. |
| An accepted socket was lost | The connector's inbox swapped, and asked after a writer that the acceptor had not yet made. | An open claim holds the question. |
| A saved write was on one node | A dismissed mirror went once its successor was seeded, not once that had caught up. Found only on slow links. | It stays until then. |
| One crash lost a shared pipe | After a swap the old holder was demoted in favour of a standby that had not heard of the swap, and so watched the wrong node. Found in fresh seeds, as an opening that hung. | Such a standby counts only once it has answered the new holder. |
| A passed socket was lost, with no fault | Its sender moved to the carrier's node, and overwrote the forward that the carrier had left there. | The later keeper's forward stands. |
| 481 offers in 5 s on a slow link | An offer lapsed after 300 ms, less than the round trip. | An offer stands until it is answered. |
| Errors came after 6 to 8 s | A process moved to a node that had missed the dead peer for less time, or had started since. | Both nodes of a move pass their losses on, and a new node learns the ages of the dead. |

**Wrong guesses.** That the core would shrink by a thousand lines. Deleting the countdowns took out about that many; forwards, floors, held questions, the listener's exact refusal and plain data below the wire put back more.
It has about 13,600 lines, against 13,258. And that suspicion of a process's peers should make a move in doubt hurry: on the wrong side of a partition that made the target win.
