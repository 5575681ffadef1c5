# A refused move leaves a cut-off reader waiting for a verdict

Status: open

**How it shows.** A FIFO's only reader is on the holder's node. That node is cut off from the others and from the arbiter, and the reader is then asked to move. The move is refused,
but the reader's read waits until the cut heals, and only then gets its saved bytes. None is lost. Without the move it gets them within a second, and then its error.
The independent recorder met it once, as a read of 6.6 s. Limit C does not cover it, since no reader is away from the holder.

**Cause.** By reading: a move unpins the ledger first. The holder cannot know whether its standby heard that, and so may bid. It needs a verdict from then on, though the reader never left.

**Fix.** None was tried, for lack of time.

**Test.** `surviving_copy::a_partitioned_fifo_reader_gets_its_bytes_in_time_though_its_move_was_refused` is asserted to fail.
