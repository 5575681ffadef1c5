# A forgotten question was replaced slowly

Status: fixed

**How it showed.** A shared pipe was lost to its holder's crash up to half a second after the holder had heard that the arbiter had a new generation.

**Cause.** No verdict can be had until the old question has gone. That takes two steps, and the second waited for an ordinary tick.

**Fix.** It comes on a fast tick. A crash within those 50 ms is still limit C.

**Test.** `failover::a_shared_pipe_can_fail_over_again_soon_after_the_arbiter_has_forgotten`.

**Cost.** None.
