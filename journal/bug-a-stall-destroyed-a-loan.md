# A stall destroyed what an idle sharer had borrowed

**Found by** an independent check of clients' records against the promises.

**How it showed.** A sharer of a FIFO had given it to `select`, and never read. It was stopped for 3 s, in which another sharer read a later write. When it closed, the 1,000 bytes that it had borrowed were gone, and could not be recovered.

**Cause.** A loan goes back only while nothing later has been granted, or some sharer would read backwards. The borrower then forfeits it, and the inbox dropped its copy, unless that was a message.

**Fix.** A forfeited loan of bytes is set aside too, so `recover` gives it, and the readers are told.

**Test.** `loans::what_a_stalled_borrower_could_not_give_back_outlives_its_forfeit`.

**Cost.** The inbox does not know how much of the loan was used, so all of it is offered as maybe delivered.
