# An idle borrower keeps a message that passes an end

Status: partly fixed

**How it showed.** In an independent test on real nodes, one of two Python workers on a datagram socket had called `select`, and never read. The first message, which passed a socket, never reached the other.
When the idle one closed, the message was gone, and neither `status` nor `recover` showed it.

**Cause.** A `fileno()` is fed by loans. The ends in a loan become the borrower's own descriptors, so that loan cannot go back, and nor can an empty message. The borrower forfeits it, which is told only before the end. A datagram socket has no end.

**Fix, of the silence.** A borrowed message that is forfeited is set aside. The other sharers' status shows that, and `recover` gives its bytes.

**Still open.** The message waits for the idle borrower, and its ends go with that one.

| option | why not |
| --- | --- |
| Not to lend such a message | The kernel's descriptor would never become readable, so a sharer that waits in `select` would hang. |
| To give the ends back | They would have to be passed anew, inside a claim, with a keeper at each step. |
| To lend the bytes, and leave the ends in the ledger until they are used | Probably right. It needs a new call in the libraries, and every walk over a ledger's parcels must learn of loans. It has not been tried. |

**Tests.** `loans::a_datagram_that_its_borrower_forfeits_is_reported_and_can_be_recovered`. `loans::a_loan_that_has_brought_an_end_goes_back` is expected to fail.
