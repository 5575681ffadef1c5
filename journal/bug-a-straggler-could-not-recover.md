# A last reader that had been given up could not recover the bytes whose verdict was forgotten

Status: fixed

**How it showed.** A shared stream's last reader was paused or cut off, and one copy died as the arbiter lost its memory. Once the reader was back, `recover` failed with `Lost`, and the saved bytes were gone.

**Cause.** The salvage took no account of stragglers. A standby made none if only they were left. A salvage dismissed a reader that it had lost, since nothing was queued for it, and dropped its bytes with the last.
And a straggler that named no node answered the salvage's question with "gone".

**Fix.** A straggler counts as a reader for which to make a salvage, and keeps its seat while any bytes are set aside there. It turns to a salvage if no other node answers it, and is told of one as soon as it asks the standby.

**Test.** `no_verdict::a_last_reader_that_was_given_up_recovers_the_bytes_whose_verdict_is_forgotten`, whose reader has a loan too, and `bytes_that_wait_to_be_recovered_outlast_a_cut_of_their_last_reader`.
The checker of histories would not have found it, since any further fault on the reader's node excuses a failed recovery there.

**Cost.** A salvage is kept until its stragglers' nodes are back or have restarted.
