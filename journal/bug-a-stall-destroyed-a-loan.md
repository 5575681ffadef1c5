# A stall destroyed what an idle sharer had borrowed

Status: partly fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** A sharer of a FIFO had given it to `select`, and never read. It was stopped for 3 s, in which another sharer read a later write. When it closed, the 1,000 bytes that it had borrowed were gone, and could not be recovered.

**Cause.** A loan goes back only while nothing later has been granted, or some sharer would read backwards. The borrower then forfeits it, and the inbox dropped its copy, unless that was a message.

**Fix.** A forfeited loan of bytes is set aside too, so `recover` gives it, and the readers are told.

**Test.** `loans::what_a_stalled_borrower_could_not_give_back_outlives_its_forfeit`.

**Cost.** The inbox does not know how much of the loan was used, so all of it is offered as maybe delivered.

**Still open.** The bytes are safe, but the other sharers do not read them, and get an error before their end. Three cures were weighed, and none was built.

- To let the loan go back late has a sharer read backwards.
- To wait for the borrower lets one stopped program hold up all the others for good.
- The node could take the bytes out of the program's socket, as it does with a stage's kernel pipe. But a program that is stopped while it waits has its loan in its connection to the node, or in its library's hands, where the node cannot reach it or know what is used. So the node would have to feed that socket itself, with its messages and passed ends.

Python's `test_what_a_stopped_sharer_has_borrowed_is_read_by_the_others` is expected to fail.
