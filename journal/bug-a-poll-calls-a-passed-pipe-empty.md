# A poll calls a pipe empty that has just been passed

Status: open

**How it shows.** In an independent test on real nodes, a reading end was passed to another node and polled at once, with no time to wait. About 3% of such polls said that it was not readable, though it had saved bytes.

**Cause.** A wait runs out of time without the holder's answer, and the holder is elsewhere until the queue has followed the end. A holder that has nothing to read gives no answer at all.

**Not fixed.** The holder would have to answer every `Watch`, and a wait to await that answer as a read does its claim's. That has not been tried.

**Test.** `passed_readers::a_poll_finds_the_bytes_of_an_end_that_has_only_just_been_passed` is expected to fail.
