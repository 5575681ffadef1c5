# A poll calls a pipe empty that has just been passed

Status: fixed

**How it shows.** In an independent test on real nodes, a reading end was passed to another node and polled at once, with no time to wait. About 3% of such polls said that it was not readable, though it had saved bytes.

**Cause.** A wait runs out of time without the holder's answer, and the holder is elsewhere until the queue has followed the end. A holder that has nothing to read gives no answer at all.

**Fix.** Such a wait asks each holder that has not answered since the watch began, and awaits that. To have every `Watch` answered would cost a frame for each read of a program that polls with time to wait.

**Cost.** The first poll after a read costs a round trip, if the queue is on another node. A holder that takes over 300 ms counts as empty, so that a fault holds no event loop up for longer.

**Tests.** `passed_readers::a_poll_finds_the_bytes_of_an_end_that_has_only_just_been_passed`, which was expected to fail, and the one before it.
