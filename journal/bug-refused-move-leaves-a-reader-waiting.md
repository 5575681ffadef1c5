# A refused move left a cut-off reader waiting for a verdict

Status: fixed

**How it showed.** A FIFO's only reader was on the holder's node. That node was cut off from the others and from the arbiter, and the reader was then asked to move. The move was refused,
but the reader's read waited until the cut healed, and only then got its saved bytes. The independent recorder met it once, as a read of 6.6 s.

**Cause.** A move began by unpinning the ledger. The holder could not know whether its standby had heard that, and so might bid. It needed a verdict from then on, though the reader never left.

**Fix.** The ledger stays pinned, and the holder issues a *permit* instead. A reader takes it along when it is sealed, in the upper half of its epoch, and the standby bids only for a reader
that shows the permit which it knows. So until a reader is sealed the holder may drop its standby, as before. It then issues a new permit, so that the dropped copy never takes over for a reader that leaves later.
To unpin just before the seal would have left a round trip open. The models do not have permits.

**Tests.** In `surviving_copy::`: `a_partitioned_fifo_reader_gets_its_bytes_in_time_though_its_move_was_refused`, `a_reader_that_has_not_left_needs_no_verdict` for a cut at every step,
and `a_standby_that_was_dropped_does_not_bid_for_a_reader_that_left_later`.

**Cost.** The protocol has changed.
