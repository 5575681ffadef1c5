# A move emptied a FIFO between two readers

Status: fixed.

**Who found it.** An independent test of the moves. A FIFO in `$TMPDIR` that had a writer, and no reader just then, lost its bytes. The status was 0.

**Cause.** CRIU saves a pipe's bytes only through a reader. The wardens made up for that only for pipes without a name.

**Fix.** They now tell a pipe by its type.

**Test.** `carried::a_fifo_keeps_its_bytes_between_two_readers`.
