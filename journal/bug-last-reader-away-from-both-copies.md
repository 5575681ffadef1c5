# A shared stream's last reader lost its saved bytes just after a move

Status: fixed

**How it showed.** The only reader of a FIFO, or of a pipe with a duplicate, moved to a node that was neither the holder's nor the standby's. That node was paused or cut off
for over 4 s before it had a copy. The reader got `Lost` in place of its saved bytes, though no node died. About 3 in 10,000 of the simulator's seeds met it.
On real nodes it took one wrong MTU, 1.7 s after a move. A reading end that had just been passed in a message was lost in the same way.

**Cause.** A plain pipe's queue travels in the move. A shared stream's follows afterwards. Until then the holder could only give the reader up, and it dropped the queue with its last reader.

**Fix.** The node that the last readers go to becomes a standby first, whether they move or are passed. The move or the message waits for as long as that copy is on its way.
A reader that is given up all the same keeps its bytes [as a straggler](bug-given-up-sharer-misses-the-last-bytes.md), also if it lies in a message, or its sender never heard that it arrived.
A holder whose handover to the reader's node is lost in a cut now abdicates to that node, as one does that has not swapped.

**A read during the cut.** The last reader can still be on a node with no copy for a few round trips, as when the other sharer has just closed or died. A read there must fail within 5 s, and that error was final.
Only a standby on every reader's node would rule the state out, and every write and read would then wait for all of them. To hold the other sharer's close back gains nothing, and nothing can put off a death.
So such a read is now refused whole, with `CutOff`, for as long as a node that had a copy is silent and not known to be dead. The reader stays a straggler. The holder may have granted the refused read,
and the next may ask for less, so the reader *retracts* its claim: the grant rejoins the queue, or stays set aside if later bytes or the end have been given out.
The checker of histories no longer excuses `Lost` for such a reader.

At first a straggler was refused for ever if one copy's node stayed dead, even by a living holder that had nothing left for it. Such a holder now tells it `Lost`:
`stragglers::a_straggler_is_lost_for_good_once_a_holder_has_no_seat_for_it`.

**Unmodified programs** cannot be told to try again, so [their node does that for them](bug-a-cut-freed-the-bytes-of-an-unmodified-sharer.md).

**Tests.** In `surviving_copy::`: `a_last_reader_gets_its_bytes_though_the_node_that_it_has_just_moved_to_is_cut_off`, `a_last_reader_waits_for_its_queue_to_cross_a_slow_link`,
`a_reading_end_gets_its_bytes_though_the_node_that_it_was_just_passed_to_is_cut_off` and `a_reading_end_that_was_just_passed_gets_its_bytes_during_a_cut`. In `stragglers::`:
`a_last_reader_moves_away_from_both_copies`, and `a_last_reader_that_reads_during_a_cut_gets_its_bytes_afterwards` with the six that follow it.

**Cost.** The protocol has changed. Such a move starts two round trips later, and later still by the time that its queue takes to cross. So does a message that carries the only reading end of unread bytes.
If the move is refused, or the sender keeps its own end, a copy has been sent in vain.
Programs see a new error. If both copies have died and their machines stay off, a sharer gets `CutOff` at every read, and never `Lost`. So it does if one stays off and the stream has ended on the other
before the sharer is back, since that node no longer knows whether the queue had gone to the silent one.
The first has no cure: a machine that is off looks like one that is cut off, and `Lost` would cost the bytes of that one. For the second a node would have to remember every stream that has ended on it.
`stranded::a_straggler_is_lost_for_good_once_its_stream_has_ended` showed that, and now passes.

**Since then** the node on which a stream ends remembers that, and an operator can declare nodes dead: [a sharer that has lost its stream](a-sharer-that-has-lost-its-stream.md).
