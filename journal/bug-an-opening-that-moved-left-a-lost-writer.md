# An opening that had moved left a lost writer behind

Status: fixed

**How it showed.** A process moved while it was opening a FIFO for writing, got its descriptor on the target, and exited in good order. The readers were later told of a lost writer, with no fault.

**Cause.** Its first request for a seat was still on its way from the source. An inbox remembers only the last 64 ends that have left, so on a busy FIFO that request got a new seat. The source had forgotten the writer, and said that it was gone.

**Fix.** The source remembers a writer that left while it was joining, as it does one that gave its opening up, and withdraws such a seat. That holds only for the attachments that it made there:
a first attempt also withdrew a writer that was on its way back, in two of 10,000 seeds.

**Test.** `naming::an_opening_that_has_moved_and_ended_leaves_no_seat_behind`.

**Cost.** A few bytes on the source, for a short while.
