# A move took a stream to a node that was about to lose one of its ends

Status: fixed

**How it showed.** Seeds 51208291, 51188934, 51101184 and 51011618: a stream was lost although its ends had been apart for less than 1.5 s.

**Cause.** A node's deadline for a peer does not start anew when an end arrives, so a move must prove that its target reaches the peers. It did not in two cases.
A target that had just woken from a long pause took a seal with a peer that it had not heard since before the pause. And the writers of a *shared* inbox did not count as
peers of its last readers, though the inbox follows those at once.

**Fix.** A seal waits for an echo from each peer whose link is in doubt, for 400 ms at most, by when the mesh suspects a silent one and the move is refused.
The writers of an inbox that will follow count as peers. A target that has just woken tries a peer once more before it refuses for that one's loss.

**Tests.** In `found::bystanders::`: `a_move_to_a_node_that_has_just_woken_costs_no_stream_whose_peer_pauses_briefly`, `the_last_readers_of_a_shared_stream_do_not_move_out_of_their_writers_reach`.

**Cost.** Such a seal stops its process for a round trip longer. A last reader's move is refused if its target cannot reach a writer.
