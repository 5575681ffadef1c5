# A straggler took bytes that were written long after it was given up

Status: fixed

**How it showed.** A sharer that had been paused got old and new bytes in one read, and then `Lost`. The checker takes new bytes as proof that a reader is sound, and found no cause for the error. Seed 3000000443 showed it.

**Cause.** A grant ran on from the bytes that the straggler was owed into those that belong to the readers which are left.

**Fix.** It ends where they begin (`Ledger::withheld_from`). The first attempt had the checker judge a read by its first byte instead. That is undone.

Once no other reader is left, a straggler gets every byte, since nobody else could. There the checker was wrong, and it now allows for bytes that others may have left behind (`may_have_inherited`).

**Test.** In `stragglers::`: `a_straggler_leaves_later_bytes_to_the_readers_that_are_left` and `a_straggler_gets_later_bytes_too_if_the_last_reader_has_left_them`.
The checker's `strictness::` has both sides of each rule, under `a_sharer_is_lost_to_a_pause_though_…`.

**Cost.** None.
