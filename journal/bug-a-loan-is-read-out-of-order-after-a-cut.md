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

## Why no design that lends can cure it

At the cut the holder cannot know how much of the loan its borrower has used. Another sharer that asks must be served in bounded time (promise 10). It cannot be given the lent bytes, which might then be read twice (promise 8). So it gets later ones.
The unused bytes are saved, and must still be read (promise 1), which can now happen only after those later ones. So one of the three promises has to give, or the order between different sharers.

The cure above only counts the bytes as read when they were lent. The borrower's program would get them at the same moment as now, so it was not built. Not to lend at all would end `fileno()` and shared stdin, whose readers the node cannot see reading.

The bound that holds is that each byte is read once and no descriptor reads backwards: `loans::a_borrower_that_is_cut_off_as_it_gives_back_reads_those_bytes_afterwards`. It showed in one of 6,000 fresh seeds with borrowers, 5014002718.
