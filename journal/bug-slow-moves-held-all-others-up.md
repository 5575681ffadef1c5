# Slow moves held all others up

Status: fixed

**Found by** holding the turnstile to [the rules for rations](rations.md). It was shown by a unit test, and not on real nodes.

**Cause.** Moves took the turnstile's eight places in the order in which they were asked for, and a frozen one keeps its place for up to 3 s. So a move behind 100 that were slow, for their target or their size, waited 36 s.

**Fix.** Each user has a queue for each target, and a free place goes to the queue that holds the fewest, in turn among equals. A queue of quick moves waits for one place, and then keeps it.

To keep half the places from any one target would have ended even that wait, but would halve the speed of a drain to one node.

**Test.** `slow_moves_hold_those_of_another_user_or_target_up_for_one_place_at_most`.

**Cost.** Moves to different targets may begin in another order than they were asked for. A move can still wait 3 s for each eight slow queues.
