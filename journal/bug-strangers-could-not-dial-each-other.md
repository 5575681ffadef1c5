# Two nodes that were not in each other's rosters could not meet

Status: fixed

**How it showed.** The arbiter had lost its memory, and a node that was cut off from it shared a stream with a process that moved to a newcomer. The move was refused, or the stream lost, though all three nodes were healthy.

**Cause.** Only the roster and a caller's hello told a node how to reach another. Neither of the two was in the other's roster, so neither could dial.

**Fix.** A node that must dial an unknown one asks its linked peers for the entry. To send entries along with every message that names a node would have cost every move.

**Test.** `two_nodes_that_are_not_in_each_others_rosters_find_each_other`.

**Cost.** A new kind of piece on links, which changes the protocol.
