# The passing of an end waited for a verdict in silence

Status: fixed

**Found by** an independent check of clients' records, under a partition that took a sharer's node and most of the arbiter.

**How it showed.** A write that passed a shared stream's reading end, between two nodes that reached each other, waited until the healing. Limit C leaves no call waiting.

**Cause.** Such a write is sent once the passed duplicate has its seat. A stream that waits for a verdict gives none. It answered its own calls, but this write is a call of another stream.

**Fix.** The write is refused whole with `ArbiterUnavailable`, by the path that a timeout takes. The ends of patient streams still wait, as their writes do: a job's keeper does not repeat its handover.

**Cost.** A program has to try such a pass again, as it does a duplicate.

**Test.** `open_calls::a_write_that_passes_one_of_its_ends_is_refused_and_can_be_made_again`. The run on real nodes was not repeated.
