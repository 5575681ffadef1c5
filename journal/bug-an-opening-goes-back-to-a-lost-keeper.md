# An opening went back to a keeper that had been lost, and held up a move

Status: fixed

**How it showed.** Seeds 51069998 and 51109635: an opening of a FIFO failed after more than 5 s. Seed 51014421: a move took as long.

**Cause.** A joiner remembers a node that it left unanswered, and falls back on it. It did so even after that node's loss, and waited for the loss a second time.
A move did not settle until the joiner's silent keeper had been lost on the target too.

**Fix.** A loss forgets that node. A move settles without a joiner whose node is missed, and the source keeps its forward.

**Tests.** In `found::waits::`: `an_opening_does_not_fall_back_on_a_keeper_that_has_been_lost`, `a_move_does_not_wait_for_an_opening_whose_keeper_is_silent`.

**Cost.** None.
