# An idle borrower kept a message that passed an end

Status: partly fixed

**How it showed.** In an independent test on real nodes, one of two Python workers on a datagram socket had called `select`, and never read. The first message, which passed a socket, never reached the other.
When the idle one closed, the message was gone, and neither `status` nor `recover` showed it.

**Cause.** A `fileno()` is fed by loans. The ends in a loan became the borrower's own descriptors, so that loan could not go back. The borrower forfeited it, which is told only before the end. A datagram socket has no end.

| option | why not |
| --- | --- |
| Not to lend such a message | The kernel's descriptor would never become readable, so a sharer that waits in `select` would hang. |
| To give the ends back | They would have to be passed anew, inside a claim, with a keeper at each step. |
| **To lend the bytes, and leave the ends in the ledger** | Chosen. |

**Fix.** Python and the stages use `BorrowBytes`. When a program comes for such a write, Python drops its copy and calls `Redeem`, which grants the loan again with its ends. That is an ordinary grant, so moves, failovers and retractions need nothing new.
A read of the kernel's descriptor closes the ends, as the kernel's own would. A borrowed message that is forfeited is set aside for `recover`.

**What went wrong.** At first a borrower that was cut off before its confirmation arrived was later taken to have the ends, and they were lost. Its late confirmation now makes the grant a loan again.

**Cost.** One more round trip for each such write that a sharer with a `fileno()` receives.

**Still open.** An empty message stays with the borrower. The kernel's descriptor cannot show one, so the library must borrow what follows, or the end, to keep `select` true. It cannot see whether a program has read past an empty message to that end.

**Tests.** `loans::`, from `a_loan_goes_back_with_its_end` on, and `test_a_datagram_that_passes_a_stream_goes_back_from_an_idle_sharer` with the two after it.
