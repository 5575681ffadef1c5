# A Python duplicate ended its original

Status: fixed

**Found by** an independent test of the libraries.

**How it showed.** After `fileno()` and `dup()`, the duplicate's `shutdown` for reading gave the original a clean end after 192 KiB of 1 MiB. Its `shutdown` for writing and its `abort` ended the original too.

**Cause.** Such streams share one descriptor of the node, and only `close` counted who else had it.

**Fix.** A direction ends when the last stream that has it shuts it down or closes. An abort has the node make a real duplicate and abandons that, so the peer sees just what it would without a `fileno()`.
The same reading showed that lines which one such stream had read ahead were reported only to other descriptors. Its own duplicates now get `WriterLost` too.

**Tests.** `test_a_duplicates_shutdown_for_reading_leaves_its_original_every_byte` and the three after it, each of which runs with and without a `fileno()`.

**Cost.** None.
