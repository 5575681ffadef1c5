# A loan is read out of order after a cut

Status: open

**Found by** the simulator, in seed 5700004046.

**How it shows.** A sharer gives a loan back while its node is cut off, and the call fails as unknown. Another sharer reads later bytes. After the healing, a sharer on the first node reads the loan. Each byte is read once, and no descriptor reads backwards.

**Cause.** [The first account](the-long-checks-of-0.2.0.md) blamed a cancelled borrow. The trace shows that the borrow succeeded; the history only calls it cancelled because none of it was used.
The borrower cannot know whether its bytes went back, so it drops them. The holder cannot wait for it, so the others read on. The bytes are then [kept for that node](bug-a-cut-destroyed-a-loan-on-its-way-back.md), as limit H keeps those of a refused read. That limit does not name loans.

**What was tried.** Leaving such bytes to `recover` alone ends the disorder. But four scenarios then fail, and in one the borrower gets `Lost` in place of saved bytes, which is the loss that keeping them had cured. An unmodified program cannot call `recover`.

**What would cure it.** The borrower would keep the bytes while it is in doubt, and use them only if the holder says in the end that they never went back. They would then belong to its first read, which was in order.
That needs a new answer in the local API, and a change in each library. Programs would see no difference: they get those bytes just as late.

**Test.** `loans::and_in_the_order_of_the_stream` is expected to fail. The seed is pinned no longer, since that list is only for late or needless errors.
