# A move of a reader of many FIFOs froze its node

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Moving a reader of 3,700 FIFOs froze its node for 8 to 13 s. With 4,900 the watchdog aborted the daemon.

**Cause.** While a move waited for its target's copies, it looked over all the process's ends after every input, and each FIFO brings several inputs.

**Fix.** A process with over 64 ends is looked over again only after 10 µs for each, and a tick is asked for then. So the looks take a bounded share of the node's time.

A list of unready ends, to be struck off, would need no pause. But an end can become unready again, and each look also repeats the warnings to its inbox. Smaller processes move exactly as they did.

In a debug build on a loaded machine, 18 moves of 4,900 FIFOs then all completed, and another user's call waited 1.2 s at most. With 3,700 it was 29 of 30, and 2.0 s. What is left of that wait has not been traced.

**Test.** `many_calls::a_move_does_not_look_over_all_its_ends_after_the_input_that_each_brings`.

**Cost.** Each of a large move's two waits can end later by that pause, which is 37 ms for 3,700 ends.
