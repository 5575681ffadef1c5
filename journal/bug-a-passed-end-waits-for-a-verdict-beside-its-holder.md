# A passed end waits for a verdict beside its holder

Status: open

**How it showed.** In [the audit](audit-of-the-promises.md), a pipe's only reading end was sent in a message, and the pipe followed it to the receiver's node. The sender's node, which had the standby,
was then cut off while all of the arbiter was down. The receiver took the end out of the message, and its read waited 6.5 s, until the healing. It then got every byte.
Limit C allows that wait only if a reader is away from the holder.

**Cause.** Not traced in the code. It seems that an end in a message does not count as being at rest on the holder's node, so the ledger is not pinned, and the holder may not drop its standby without a verdict.

**Fix.** None was tried, for lack of time.

**Test.** `found::parcels::a_reader_that_lay_in_a_message_beside_its_holder_needs_no_verdict` is expected to fail.

**Cost.** None.
