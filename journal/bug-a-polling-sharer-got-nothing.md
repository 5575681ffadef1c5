# A polling sharer got nothing beside an idle borrower

Status: fixed

**Found by** an independent test of the clients.

**How it showed.** With no fault, a sharer that read a FIFO twice a second without waiting never got a saved write. Another sharer had a `fileno()`, and was busy elsewhere.

**Cause.** Each poll recalled the loan, and was over before that came back. The borrower had it again before the next.

**Fix.** A read that is out of time, and is turned down for another's loan, claims once more when that loan has ended. A recall that is 300 ms old is not waited for, so a stopped borrower delays one poll.
A poll for readiness also took a reader's own loan for another's, and hid the bytes behind it.

**Tests.** In `loans::`, `a_read_that_does_not_wait_gets_a_loan_that_comes_back_at_once_and_waits_for_no_other` and the one after it.
