# A write got `BrokenPipe`, and a straggler read it

Status: fixed

**How it showed.** Seed 51303848.

**Cause.** When the last reader closes and a straggler remains, every queued write is marked as begun, so that it is saved and not refused. The straggler's next read set that mark back to the write that it read.

**Fix.** The mark only rises.

**Test.** `found::losses::a_write_that_a_straggler_may_yet_read_gets_no_broken_pipe`.

**Cost.** None.
