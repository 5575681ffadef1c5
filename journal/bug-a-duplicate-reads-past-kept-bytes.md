# A duplicate reads past the bytes that are kept for its original

Status: fixed

**How it shows.** Found by a tester of the fix for [a refused read's bytes](bug-a-clean-end-hid-a-refused-reads-bytes.md), on real nodes. A sharer's read got `CutOff` while bytes were on their way to it, and another sharer read later ones.
After the cut it made a duplicate. Reading the two in turn, it got later bytes from the duplicate and then the earlier ones from the original. If it closed the original instead, it never got them, and the other sharer's stream ended with an error.
The disorder came with that fix. Before it, those bytes were lost behind a clean end, which was worse, so the fix stays.

**Cause.** A grant is kept for one reference. Every other one is served from the queue, even a duplicate that has read nothing yet.

**Attempt.** A straggler's duplicate named its original in its seat, and shared the bytes that were kept for that. In the simulator a duplicate that was made after the cut then got them first, also once the original had closed.
It was not kept, for two reasons:

- A duplicate that is older than the cut still read past them. To the holder it is a sharer like any other, which may have read later bytes already.
- The history's checker rejected both runs, since it lets only the refused descriptor read behind another sharer, and the audit has the same rule. Both would have to allow more, and the ledger's format would change.

**Fix.** Kept bytes belong to the node that they were sent to. Every reader that was given up with that node, and every duplicate of one, gets them first, unless it has read past them.
A straggler claims only once it is attached, and the holder asks after its neighbours before it answers, so their retractions come before that claim. `models/cutoff.pml` fails without either rule.

A prototype ordered kept grants by their place among the grants. That is not enough: a part that is refused a second time has no place any more, and a duplicate would read the rest before it.
So each grant has an offset, which stays with its bytes. And a neighbour must keep its seat while the grant is still in doubt, or it is dismissed before the retraction comes.

Both checkers let a sharer on the refused read's node read behind the others, by as much as the refused reads had asked for.

**Tests.** In `stragglers::`: `a_straggler_and_its_duplicate_read_in_the_streams_order`, `a_straggler_and_an_older_duplicate_read_in_the_streams_order`, `a_stragglers_duplicate_gets_the_kept_bytes_once_the_original_has_closed`,
`a_duplicate_that_is_back_first_waits_for_its_originals_retraction`, `a_neighbour_gets_the_grant_of_a_straggler_that_has_closed_in_the_cut` and `a_duplicate_reads_the_parts_of_a_kept_grant_in_order`.
