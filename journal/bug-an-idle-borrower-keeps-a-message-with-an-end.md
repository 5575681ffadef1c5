# An idle borrower kept a message that passed an end

Status: fixed, but for empty messages before Linux 5.15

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

**An empty message** stayed with the borrower too. The descriptor showed none, so the library had to borrow what followed to keep `select` true, and a lone one woke nobody.
Now an urgent byte stands for it: that makes a Unix socket readable, a read skips it, and its going can be seen. Nothing is read ahead of it, and it goes back as a loan of one byte.
Linux 7.3 goes on counting a skipped urgent byte in `FIONREAD`, so the byte is sent only into an empty socket, and the count is taken anew once it has gone.
A kernel without urgent bytes on Unix sockets behaves as before. Tests: `test_an_empty_message_goes_back_from_an_idle_sharer` and the three after it.
A kernel can also be built without them. Four tests failed on such a one, and now say that they need urgent bytes; `test_so_it_does_on_a_kernel_without_urgent_bytes` is expected to fail on any.

**Tests.** `loans::`, from `a_loan_goes_back_with_its_end` on, and `test_a_datagram_that_passes_a_stream_goes_back_from_an_idle_sharer` with the two after it.
