# A holder that wakes gives up the ends that wait at its standby

Status: fixed

**How it shows.** Found on real nodes, while writing a test of the Python library. With the arbiter down, a shared stream's holder is paused until its standby waits for a verdict. A writer is refused with `ArbiterUnavailable`.
The holder wakes, the two copies meet, and that writer gets `Lost`. No saved byte is lost.

**Cause.** On waking, the holder finds every other node lost, and takes their seats away at once. Its standby then accepts that ledger. Only a reader that waits there makes it refuse one, and only if no reader is left.

**Fix.** While a standby is out of reach nothing can be agreed, so the holder *spares* the ends on the nodes that it loses. It evicts them as soon as it has won or dropped that standby, which is when
the loss could first have been told anyway. If the standby is back instead, the holder asks after them again, and the standby sends them back. An end whose node has crashed is not spared.
Nor is a reader, unless another is at rest on the holder's node: the loss of the last readers decides which copy goes on.

A node that wakes hears of its losses one by one, some after the standby has answered. So a loss within 50 ms of that answer only has the holder ask again.

**Tests.** `no_verdict::a_writer_that_has_waited_at_the_standby_goes_on_when_the_copies_meet_again`, and the same for a reader in `needless::`.
