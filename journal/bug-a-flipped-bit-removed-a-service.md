# One flipped bit removed a service

Status: fixed

**Found by** an independent test of the operator's tools, 3 of 3. A node believed a file in which `is_removed` had flipped, and every sound copy was deleted.

**Cause.** A service's file had no checksum.

**Fix.** It ends with one, and a field says so. 0.2.0 passes over both, so the format is still 1 and an upgrade can be taken back. A flip in that field leaves the rest whole. An older file gets its checksum when it is next saved, which the first reading under protocol 51 brings about.

**Test.** `store::tests::no_flipped_bit_changes_what_a_file_says_and_an_earlier_release_can_read_it` tries every bit.
