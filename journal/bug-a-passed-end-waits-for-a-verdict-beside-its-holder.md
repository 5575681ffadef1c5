# A passed end waited for a verdict beside its holder

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), a pipe's only reading end was sent in a message, and the pipe followed it to the receiver's node. The sender's node, which had the standby,
was then cut off while all of the arbiter was down. The receiver took the end out of the message, and its read waited 6.5 s, until the healing. It then got every byte.
Limit C allows that wait only if a reader is away from the holder.

**Cause.** An end in a message did not count as being at rest on the holder's node, so the ledger was not pinned, and the holder could not drop its standby without a verdict.
A plain pin would not do: such an end leaves with its message and asks nobody, so the standby must still bid for it if the holder dies.

**Fix.** The ledger is pinned with a standing permit, and the standby bids for a later keeper of the end that shows the number in its seat. Before the holder drops that standby it gives the end a new number,
in the queue or as a process on its node takes it out. It does so only if the message's own stream is not shared, as no other node can then have it. Any other change of the end's keeper lifts the pin.
To make the message's reader wait for the standby before it moves was weighed, and dropped: a fault near one stream would then have held up the moves of another's reader.

**What still waits.** An end in a message of a *shared* stream is on that stream's standby too, so it is away from the holder, and limit C applies.

**Tests.** `found::parcels::a_reader_that_lay_in_a_message_beside_its_holder_needs_no_verdict`, and the four that follow it. The models have no permits.

**Cost.** The protocol has changed. A reading end that is passed to its holder's node costs a few more commands in the feeds.
