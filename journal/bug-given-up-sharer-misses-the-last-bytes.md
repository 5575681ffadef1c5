# A sharer that was given up missed the bytes that the last other sharer left

Status: fixed

**How it showed.** A sharer's node was paused or cut off for over 4 s. The queue went on with another sharer, and gave the first one up. When the other's node then died, the queue's saved bytes
were dropped, though the first sharer lived and would have read them. The independent recorder met it once, with 296,192 bytes unread.

**Cause.** Three places took a silent reader for a dead one. The holder took its seat away, and dropped the queue with the last seat. A standby that had lost its holder
went if no reader answered at once. And the reader itself ended for good when it lost the holder, before any call had asked.

**Fix.** A lost reader becomes a *straggler* ([design](../docs/replication.md#stragglers)). It keeps its seat, and the queue its two copies, while bytes are unread that were saved before. A standby
stays dormant for it, and a holder that others hear bids for its sake. It ends only when one of its reads fails, and a read first looks for the inbox. A grant that it never got is given to it again, unless another reader has recovered that.
It does not become a sharer again: it was parted from its writers, and guarantee 13 owes it an error for that, after the saved bytes.

A read that finds no copy at all is [refused, and can be made again](bug-last-reader-away-from-both-copies.md).

**Duplicates.** At first a straggler's duplicate was lost, also one that was asked for just before the fault, as in 1 of 12,000 fresh seeds. It is now seated as a straggler with the same claim,
and looks for the inbox as a read does. Tests: `stragglers::a_stragglers_duplicate_gets_its_bytes` and the four that follow it.

A duplicate that found no copy of the inbox in that time used to be made all the same, and was lost, so a program that then closed the original lost the bytes. Only a holder can seat one, and the call may not hang.
So it is now refused whole with `CutOff`, as is a write that would pass the end. Tests: `stragglers::a_duplicate_is_refused_during_a_cut_and_gets_the_bytes_afterwards` and the one that follows it.

**Tests.** `surviving_copy::a_sharer_that_was_paused_gets_the_bytes_that_the_last_other_sharer_left`, and the rest of `stragglers::`.

**Cost.** The protocol has changed. A queue whose last reader goes while a straggler's node is silent stays in memory, against its user's quota, until that node is back or has restarted.
While a straggler is owed bytes, the others need a verdict to go on without their standby. Its first failing read takes up to 0.75 s, and until then its status shows a lost writer in place of `reading_lost`.
Ends in the messages that it gets late are lost, since their peers could not wait.
