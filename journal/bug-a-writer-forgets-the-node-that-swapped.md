# A writer was lost with a holder that had only just got its queue

Status: fixed

**How it showed.** Found by the simulator's sweep, in a siege. A starved holder swapped with a standby that had just died. Its writers got an error, though the old holder kept the queue and went on.

**Cause.** A reference learns its standby from the holder that it attaches to. The new one never answered, and the old one was too busy to take over and say so before the mesh had lost the dead node.

**Fix.** A reference that is sent on to its own standby, within one term, takes the sender for its new standby.

**Test.** `found::swaps::a_writer_turns_back_to_the_node_that_swapped`.

**Cost.** None.
