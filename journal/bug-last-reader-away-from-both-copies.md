# A shared stream's last reader lost its saved bytes just after a move

Status: fixed

**How it showed.** The only reader of a FIFO, or of a pipe with a duplicate, moved to a node that was neither the holder's nor the standby's. That node was paused or cut off
for over 4 s before it had a copy. The reader got `Lost` in place of its saved bytes, though no node died. About 3 in 10,000 of the simulator's seeds met it.
On real nodes it took one wrong MTU, 1.7 s after a move. A reading end that had just been passed in a message was lost in the same way.

**Cause.** A plain pipe's queue travels in the move. A shared stream's follows afterwards. Until then the holder could only give the reader up, and it dropped the queue with its last reader.

**Fix.** The target becomes a standby before the move is sealed, and the reader turns to it if it loses the holder. A reader that is given up all the same keeps its bytes
[as a straggler](bug-given-up-sharer-misses-the-last-bytes.md), also if it lies in a message.

**Tests.** `surviving_copy::a_last_reader_gets_its_bytes_though_the_node_that_it_has_just_moved_to_is_cut_off`, `surviving_copy::a_reading_end_gets_its_bytes_though_the_node_that_it_was_just_passed_to_is_cut_off`,
`stragglers::a_last_reader_moves_away_from_both_copies` and `stragglers::a_reading_end_in_a_message_outlasts_a_fault_of_its_node`.

**Cost.** Such a move starts two round trips later, and one that is refused has sent a copy in vain.
