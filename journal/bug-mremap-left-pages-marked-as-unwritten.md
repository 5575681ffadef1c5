# `mremap` left pages marked as unwritten

Status: fixed. Test: `writes_are_carried_after_mremap_has_joined_a_neighbour` in `crates/twin/tests/memory`, which failed before the fix.

**How it was found.** One digest of memory in `restless.c` differed, once in 10,000 moves. Reading which calls that program makes led to a guess about the kernel, which a small C program confirmed.
That this caused that one difference is an inference.

**Cause.** `mremap` can join an area that was never written to the one next to its new place. The kernel then ends the tracking of the whole joined area, but clears the marks only of pages that moved.
No write clears the others. That is harmless while the area is untracked, as all its pages are then sent. But the next round registered it again, and from then on its pages looked unwritten, so the twin had old ones.

**Fix.** Whenever an area is registered, any marks on it are removed. After the first round, that is done in a short stop of its own, since an `mremap` could come between the look and the registration.
A round has that stop only if some area is untracked.

**What is left.** The first round does it while the program runs. To go wrong, that needs marks left by an earlier move that was called off, in an area that moves or changes in that very instant.

## The long comparison

Ten runs of `RESTLESS_MOVES=250` at `c9f7ec67`, before this fix, made 10,068 moves of the same four seeded programs, and one digest of memory differed. They have not been repeated since.
Also before it, a trial build compared every owned page in the last stop with the version that had been sent. It found no difference in 23,917 processes, so the fault is rare.
