# Credit: send first, decline when full

Date: 2027-01-04. Commits: `6698d43`; entry in `e73d6b9`. Numbers: none were measured.

**Problem.** A node must never stop reading a link, and must stay within one budget, with up to hundreds of thousands of
streams of which nearly all are idle. The first design had the inbox grant credit out of the budget before a write is sent.

**Options.** These were compared by reasoning, before any code.

| option | first write after idle or a move | ties up, per idle stream | has to travel in a move |
| --- | --- | --- | --- |
| Ask for credit for each write | two round trips | nothing | nothing |
| A standing grant | one round trip | the grant: 64 KiB × 400,000 is 26 GB | the grant, and the target must have room for it |
| A standing grant, revoked when idle | two round trips | nothing, but needs a timer and a revocation race | both |
| Send within a window; the inbox may decline | one round trip | nothing | nothing |

The number that matters is the wait of writes that meet a move, and most streams are idle when their stage moves. That
ruled out the first and the third.

**Decision.** The last. It is nearly free here because the outbox keeps every write until it is read anyway, so an inbox can
drop one without loss. Declined writers are invited back first come, first served, and nobody passes them, so none starves.

**Cost.** Under pressure a write can cross the network twice. To keep that from being a whole window each time, a declined writer
has one write in flight, and one more for each that is saved.

**What fell out of it.** A decline proves that the inbox does not have the write. That is what lets a timed-out write be
*refused* rather than *unknown*. It also does for "no reader is on this node yet", which would have needed a gate of its own.

**A wrong first thought.** Invite one writer at a time. Each writer's next write would then queue behind the others for ever, and a
pipe that had once been full would stay at one write per round trip. The inbox invites as many as fit.
