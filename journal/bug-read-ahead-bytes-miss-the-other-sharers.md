# Bytes that one sharer took and never used did not reach the others

Status: fixed

**How it showed.** A process exited in good order during a read, or closed a shared stream that it had read ahead. No program got those bytes, and the other
readers had a clean end.

**Cause.** A grant that cannot rejoin the queue without breaking its order is set aside, which only `status` showed. Of bytes that a library had taken, the node
knew nothing.

**First fix.** While a grant that was certainly never delivered lies aside, each reader gets one error before its end. A reader that leaves with bytes unused says so, with
`Forfeit`, to the same effect: Python after `fileno()`, `readline` or an interrupted read, Rust after a dropped read or part of a message, and a stage whose
program has left bytes in its kernel pipe. To hand such bytes back
for `recover` was considered and dropped, since it would let a process that can only read put bytes into a stream.

That left two holes. A sharer that reached the end while another held such bytes had a clean end, and a shutdown of reading told nobody.

**Second fix.** A kernel pipe or socket does not say when its reader wants bytes, so `fileno()` and a stage with `--buffered-writes` must read ahead. But they now *borrow*.
The inbox keeps a copy of the loan, so a borrower gives bytes back by their count and can put none of its own into the stream. When another reader waits, the loan is
recalled, taken out of the kernel in one read, and rejoins the queue. No later byte is granted meanwhile, which keeps the order, and no clean end is given while a loan stands.
A borrower that is lost has forfeited. A shutdown of reading first ends its read and gives back what it can, and forfeits if bytes are left, in both libraries.

Some bytes cannot go back: part of a message, those in a socket that only a child or `ssl` still holds, and those of a borrower that has not answered in 2 s and been overtaken.
They stay with their program, and the others' end waits until it has read them or has left, which is then reported.

Merely to hold the end back was not enough, since an idle sharer would have stalled the others for good. To borrow from every stream was tried, and took away buffering
that programs on private connections relied on. So Python borrows only where there may be another reader. `readline` is the program's own read, as on any buffered file.

**What random runs found.** The seeds from 5000000000 on borrow and give back under every kind of fault. The history takes what went back out of the borrower's read, so the
checker judges the bytes that were used. One showed that a stalled borrower could give bytes back after another reader had been told of a lost writer and had its end. Those bytes then
followed the end, or were dropped although the borrower had been told that they had gone back. The end now counts as a later grant, so they stay with the borrower.
Three rules know of loans: a lost borrower explains an error at the end, a read that does not wait may find bytes held up by a loan, and bytes that go back into a private
inbox get their second copy a moment later. That loses nothing: until then they are on the node of their only reader, a move takes them along, and no duplicate is seated
before the copy is made. `loans::bytes_that_went_back_into_a_private_inbox_outlive_any_crash_that_a_reader_outlives` tries a crash at every step of such a move.

**Tests.** `sharers_that_borrow_pass`, `loans::` and `sharing::a_dropped_grant_is_set_aside_if_a_later_one_was_made` in the simulator, `endings::bytes_that_a_dropped_read_took_are_not_hidden_behind_a_clean_end`,
`fifos::bytes_that_a_sharer_leaves_in_its_kernel_pipe_go_to_the_others`, and in `python/tests/test_endings.py` those on sharers, such as `test_fileno_takes_no_bytes_from_other_sharers`.

**Cost.** Three new calls in the local API, and new messages and fields in the protocol. A close waits for a cancelled read to end. A borrower holds the other readers up for 10 ms
at each recall, and once for 2 s if it is stopped or moving. Those times add up if several are stopped. A read that does not wait, or only briefly, fails meanwhile although
bytes are queued. One that has read nothing for a while may wait 320 ms for its next bytes. A stage looks at its pipe up to 50 times a second while bytes lie in it.
