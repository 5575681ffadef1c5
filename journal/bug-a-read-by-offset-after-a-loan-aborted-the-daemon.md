# A read by offset after a loan aborted the daemon

Status: fixed

**How it showed.** An independent test made random, well-formed calls on real nodes. Any user's `Borrow` of a pipe's last bytes, followed by `ReadAt`, spun the main loop until the watchdog aborted the node.

**Cause.** A clean end waits for each loan, so the holder wakes a waiting borrower, whose next claim ends the loan. A claim by offset did not, so it was turned down and woken again, all within one step.

**Fix.** Every claim that can wait ends its reader's loan. That costs nothing.

**Test.** `loans::a_read_by_offset_ends_its_readers_loan`.
