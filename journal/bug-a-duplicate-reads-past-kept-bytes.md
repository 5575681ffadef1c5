# A duplicate reads past the bytes that are kept for its original

Status: open

**How it shows.** Found by a tester of the fix for [a refused read's bytes](bug-a-clean-end-hid-a-refused-reads-bytes.md), on real nodes. A sharer's read got `CutOff` while bytes were on their way to it, and another sharer read later ones.
After the cut it made a duplicate. Reading the two in turn, it got later bytes from the duplicate and then the earlier ones from the original. If it closed the original instead, it never got them, and the other sharer's stream ended with an error.
The disorder came with that fix. Before it, those bytes were lost behind a clean end, which was worse, so the fix stays.

**Cause.** A grant is kept for one reference. Every other one is served from the queue, even a duplicate that has read nothing yet.

**Attempt.** A straggler's duplicate named its original in its seat, and shared the bytes that were kept for that. In the simulator a duplicate that was made after the cut then got them first, also once the original had closed.
It was not kept, for two reasons:

- A duplicate that is older than the cut still read past them. To the holder it is a sharer like any other, which may have read later bytes already.
- The history's checker rejected both runs, since it lets only the refused descriptor read behind another sharer, and the audit has the same rule. Both would have to allow more, and the ledger's format would change.

**Tests.** In `stragglers::`, expected to fail: `a_straggler_and_its_duplicate_read_in_the_streams_order`, `a_straggler_and_an_older_duplicate_read_in_the_streams_order` and `a_stragglers_duplicate_gets_the_kept_bytes_once_the_original_has_closed`.
