# A cut destroyed a loan on its way back

Status: fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** A Python sharer with a `fileno()` had borrowed 1,000 bytes when its node was cut off. A neighbour's read recalled them, and the sharer outside closed. Both living readers then got `Lost`, and none of the bytes.
In the simulator's seed 5000000103, `recover` offered such bytes as maybe delivered.

**Cause.** A giving back that gets no answer fails as unknown, so the library drops its copy. The holder left those bytes only to `recover`, owed the stragglers nothing, and freed the queue with the last of them.

**Fix.** Such bytes have reached nobody, so they are kept for the sharers on the borrower's node, as those of a refused read are (limit H).

**What went wrong.** At first the rest of a message was kept too, and was read as a whole one (seed 5811001188). That is left to `recover` again. So is a write whose ends the borrower has had, which was read again without them (seed 5820000288).

**Tests.** `loans::a_borrower_that_is_cut_off_as_it_gives_back_reads_those_bytes_afterwards`, `open_calls::a_loan_that_its_borrower_returns_in_a_cut_is_read_there_or_recovered_but_not_both`.
