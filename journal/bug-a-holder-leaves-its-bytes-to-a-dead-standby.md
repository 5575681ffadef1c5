# A holder with no verdict left its saved bytes to a standby that was dead

Status: fixed

**How it showed.** A shared stream's last reader was away from both copies, as it is for a moment after another has closed. Just then the standby died, the reader's node was paused or cut off for over 4 s,
and the arbiter was down. The reader got `Lost` when all was well again, and had nothing to recover, though the holder had lived throughout.

**Cause.** A holder that has lost its last reader and its standby cannot tell this from a partition with those two on the other side. It gave its copy up, so that the standby could go on with no verdict once they met.

**Fix.** It lies *dormant* instead. It tells its writers what it would have told them on giving up, and keeps its copy. It leaves the next verdict to the standby, unless a straggler is back, the standby has
left the roster or restarted, or its own node drains. It gives up only when the standby says that a reader waits there. No rule of the elections has changed, so the models have not either.
To set the bytes aside was weighed and dropped: a straggler might have turned to that salvage in place of a living standby.

**Tests.** In `no_verdict::`: `a_holder_with_no_verdict_keeps_the_bytes_of_a_last_reader_that_fails_with_its_standby`, and the two that follow it.

**Cost.** The protocol has changed. The bytes stay in memory until the reader or the standby is back, or the reader's node has restarted. Until the holder has a verdict they are on its node alone.
