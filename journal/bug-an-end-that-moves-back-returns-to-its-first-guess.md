# An end that moved back returned to a dead keeper

Status: fixed

**How it showed.** Found by the simulator's sweep, in seed 80016004 at `c85ebf10`. A FIFO's reader got `Lost` four seconds after the death of a node that it had long ceased to depend on.

**Cause.** Its opening had tried that node, moved, and found the holder from its new node. The node that it had left kept the first address, and gave it to the reader when that moved back.

**Fix.** Such an address is taken only if it is of a later rank than the one that the end has brought.

**Test.** `found::openings::an_end_that_moves_back_does_not_return_to_its_first_guess`.

**Cost.** None.
