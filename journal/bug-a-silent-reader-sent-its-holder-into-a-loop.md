# A silent reader sent its holder into an endless loop

Status: fixed

**Found by** an independent test of the core on real nodes. It was a regression of [the fix that calls silent readers last](bug-some-writers-never-got-their-turn.md), and was never released.

**How it showed.** One node of a FIFO's readers was paused for 3.5 s. The healthy holder's daemon spun until its watchdog aborted it.

**Cause.** Two rules each held by itself. Once a loan has been passed over, nothing is lent until the plain readers that waited have come. And readers on suspected nodes are woken last.
So a silent plain reader was never woken, and a borrower was woken in its place, turned down for its sake, and woken again. On the holder's own node that is a cycle of events within one input.

**Fix.** A reader on a suspected node is owed no such precedence. And while any reader is owed it, only those are woken, so a wake can no longer go to a reader that must be turned down.
The other loop over turns, that of declined writers, invites only by the test that the write will meet.

**Why no seed found it.** It takes a plain reader that waits on a silent node, a loan that is passed over, and a second borrower that waits on the holder's node, all within the 4 s of one suspicion.
A seed that had met it would have hung, and none did. The runs of [lasting faults](faults-that-last.md), which do keep a node silent, have no borrowers.

**Test.** `loans::a_borrower_does_not_wait_for_a_silent_reader_that_is_overdue`, which never ends without the fix.

**Cost.** None.
