# An end inherited the silence of the node that it moved to

Status: fixed

**How it showed.** A node came out of a long fault, and a process moved onto it. One of its peers was silent for a moment, and was given up at once, since that node's own deadline for it had nearly run out.
The other way round, a node that had just started gave a dead peer a whole new deadline, and the error came late.

**Cause.** The age of a silence belongs to a pair of nodes, and the design assumed that all nodes know the same ages. They do only if they have been in touch all along.

**Fix.** Two nodes that have been out of touch are *out of step* until no node is silent, or for 2.6 s. No move is sealed and no inbox swapped between them until then, so an end always
finds the ages that it left. A newcomer is also told the ages of the silent by any node that it probes or that uses it as a witness.
To carry each age with the end was not built: it would put a time into every seal, handover and redirect. A node that only suspected itself after a fault was tried, and missed one side of a partition.

That left out a node which no roster lists, as after a restart of the arbiter: nobody can tell a newcomer its age. So a holder that swaps an inbox away goes on watching the nodes that it suspects,
and tells its successor when it loses one. That takes one new message. Nor is an inbox swapped while a node with a seat says that its frames are stuck, since that clock would start anew.

**Tests.** `swaps_do_not_put_off_the_loss_of_a_writer_whose_frames_are_stuck`, `an_inbox_that_is_swapped_to_a_new_node_keeps_the_age_of_a_silence`, `an_end_does_not_inherit_the_silence_of_a_node_that_was_isolated`, `an_end_does_not_inherit_the_silence_of_a_partition` and `a_reader_that_moves_to_a_new_node_hears_of_a_loss_from_before_its_start`.

**Cost.** After a healing, or to a node that has just joined while another is silent, a move may start up to 2.6 s late. A shared stream whose readers have all left its holder saves nothing while a writer's frames are stuck, for 4.4 s at most.
