# A shared stream's last reader loses its saved bytes just after a move

Status: open

**How it shows.** The only reader of a FIFO, or of a pipe with a duplicate, moves to a node that is neither the holder's nor the standby's. That node is paused or cut off
for over 4 s before it has a copy. The reader gets `Lost` in place of its saved bytes, though no node died. About 3 in 10,000 of the simulator's seeds meet it.
On real nodes it took one wrong MTU, 1.7 s after a move. A reading end that has just been passed in a message is lost in the same way, and for that case the checker does not yet tell.

**Cause.** A plain pipe's queue travels in the move. A shared stream's follows afterwards. Until then the holder can only give the reader up, and it drops the queue with its last reader.

**What was tried.** To seed the target before the move is sealed cured the scenario, but about 100 moves in 40,000 seeds then hung, and losses hardly fell.

**Test.** `a_last_reader_moves_away_from_both_copies` in `crates/sim/tests/scenarios/known.rs`, which is asserted to fail.
