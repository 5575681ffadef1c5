# A holder that wakes gives up the ends that wait at its standby

Status: open

**How it shows.** Found on real nodes, while writing a test of the Python library. With the arbiter down, a shared stream's holder is paused until its standby waits for a verdict. A writer is refused with `ArbiterUnavailable`.
The holder wakes, the two copies meet, and that writer gets `Lost`. No saved byte is lost.

**Cause.** On waking, the holder finds every other node lost, and takes their seats away at once. Its standby then accepts that ledger. Only a reader that waits there makes it refuse one, and only if no reader is left.

**Why it is still open.** No fix has been tried. The holder would have to put its evictions off until its standby has answered, and errors would then come late if that one is dead.

**Test.** `no_verdict::a_writer_that_has_waited_at_the_standby_goes_on_when_the_copies_meet_again` is expected to fail.
