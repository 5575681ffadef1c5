# Bytes that had gone back to a stream were used by their borrower too

Status: fixed

**How it showed.** Python programs with `fileno()` and stages with `--buffered-writes` shared a FIFO on real nodes, one of which was paused for 6 s. In one run of 150, two sharers had the same 584 records.

**Cause.** A borrower's node was paused just after it had offered the bytes back. The holder took them, gave them to another reader, and gave the borrower up. Its offer then failed as `Lost`,
and both borrowers took any failure to mean that the bytes were still theirs. Python did the same if its node died. The simulator missed it, as it counted such an offer as taken whenever somebody else had had the bytes.

**Fix.** An offer that has been sent and loses its answer fails as `Unknown`, and its bytes are not used. If they had not gone back, they lie aside for `recover`, and the other readers are told.
So that a borrower which was only paused still learns the truth and keeps its bytes, its seat stays for as long as its loan lies aside. The simulator now counts only an `Unknown` offer as open.

**Tests.** `loans::a_borrower_that_is_lost_as_it_gives_back_is_not_told_to_keep_what_another_has_read` and the one after it in the simulator,
`bytes_that_may_have_gone_back_are_not_fed_to_the_program` in `crates/stage`, and `test_a_borrower_that_loses_its_node_as_it_gives_back_does_not_use_the_bytes_too`.

**Cost.** A borrower that is cut off for good, or whose node dies, just as it gives bytes back does not get them itself. The seat of a lost borrower is kept until its loan is recovered, or its node is back or has restarted.
