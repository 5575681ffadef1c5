# A holder with no verdict leaves its saved bytes to a standby that is dead

Status: open

**How it shows.** A shared stream's last reader is away from both copies, as it is for a moment after another has closed. Just then the standby dies, the reader's node is paused or cut off for over 4 s,
and the arbiter is down. The reader gets `Lost` when all is well again, and has nothing to recover, though the holder lived throughout.

**Cause.** A holder that has lost its last reader and its standby cannot tell this from a partition with those two on the other side. There it must give its copy up, so that the standby can go on with no verdict once they meet.

**Why it is still open.** No fix has been built; two were weighed.

- The holder could set the bytes aside as it gives up. But a straggler might then turn to that salvage in place of a living standby, from which it could have read them.
- The holder could stay dormant, as a standby does: tell its writers of the loss, keep its copy, and give way only once the standby is heard again. That is the likely cure, and needs a new state in the models.

**Test.** `no_verdict::a_holder_with_no_verdict_keeps_the_bytes_of_a_last_reader_that_fails_with_its_standby` is expected to fail.
