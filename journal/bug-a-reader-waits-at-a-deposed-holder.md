# A reader waited for ever at a deposed holder

Status: fixed

**How it showed.** A node was paused just as a shared stream's inbox came to it. When it woke, its own reader never attached again, and got no error.

**Cause.** The reader had turned to its standby, which was its own node, and so named the next term there. That node lost the election and told the reader where the winner
was. The reader ignored that, since the winner's address was of the same rank as its guess.

**Fix.** A reference follows an address of equal rank if it comes from the node that it names.

**Test.** `every_step::of_the_move_of_a_sharer_and_the_swap_that_follows`, in the cases that pause the target for 8 s at the swap.

**Cost.** None.
