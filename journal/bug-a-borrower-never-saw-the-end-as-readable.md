# A borrower that waited to be readable was never woken for the end

Status: fixed

**How it showed.** A pipe's only reader took its bytes with `Borrow` and then waited to be readable. The writer closed, and the wait went on for ever, though a read would have given the end at once.
Neither library waits so after a loan. Found by a tester of the core, on real nodes.

**Cause.** Watchers are woken at the end, the end waits for every loan, and a loan ends only with its borrower's next read.

**Fix.** Once only loans hold the end up, each borrower that waits is woken.

**Test.** `loans::a_borrower_that_waits_to_read_is_woken_for_the_end`.

**Cost.** If another sharer has a loan too, the read that follows the wake can find nothing yet.
