# Two tombstones led to each other, and stayed for ever

Status: fixed

**How it showed.** After two failovers, an outage of the arbiter and two pauses, two nodes each kept a tombstone of a stream that had long ended, and asked each other about it every second.

**Cause.** Each had had a standby of a past term, which heard late that it had lost to the other node. A tombstone goes when the node that it names says that nobody needs it, and each of these only quoted its own.

**Fix.** A node whose tombstone leads back to the asker, at the same rank, says that the asker's is not needed.

**Test.** `found::leftovers::tombstones_that_lead_to_each_other_are_dropped`.

**Cost.** None.
