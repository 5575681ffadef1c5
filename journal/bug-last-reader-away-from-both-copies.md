# A shared stream's last reader loses its saved bytes just after a move

Status: partly fixed

**How it shows.** The only reader of a FIFO, or of a pipe with a duplicate, moves to a node that is neither the holder's nor the standby's. That node is paused or cut off
for over 4 s before it has a copy. The reader gets `Lost` in place of its saved bytes, though no node died. About 3 in 10,000 of the simulator's seeds met it.
On real nodes it took one wrong MTU, 1.7 s after a move. A reading end that has just been passed in a message is lost in the same way, and for that case the checker does not yet tell.

**Cause.** A plain pipe's queue travels in the move. A shared stream's follows afterwards. Until then the holder can only give the reader up, and it drops the queue with its last reader.

**Fix.** The target becomes a standby before the move is sealed, and the reader turns to it if it loses the holder. A first attempt made about 100 moves in 40,000 seeds hang, so
the move waits one second at most.

**Left.** A target that takes longer than that, in about 1 of 10,000 seeds, and a reading end that is passed in a message. To refuse such a move would keep the readers of a large queue from ever leaving over a slow link.

**Tests.** `surviving_copy::a_last_reader_gets_its_bytes_though_the_node_that_it_has_just_moved_to_is_cut_off`. `a_last_reader_moves_away_from_both_copies` in
`crates/sim/tests/scenarios/known.rs` shows what is left, and is asserted to fail. So is
`surviving_copy::a_reading_end_gets_its_bytes_though_the_node_that_it_was_just_passed_to_is_cut_off`. A cure for that would hold the message back until its reader's node has a copy, and was not tried.

**Cost.** Such a move starts two round trips later, and one that is refused has sent a copy in vain.
