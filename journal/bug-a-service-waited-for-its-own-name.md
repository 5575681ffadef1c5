# A service waited for its own name

Status: partly fixed

**Found by** the full checks: in `security::services::one_that_a_stolen_node_planted_is_deleted` a service was back 5.75 s after its nodes had restarted. One had taken 5.9 s before, on three busy cores.

**Cause.** A new leader first tried to make the workers' listener, and joined it only when that had failed. But a `Listen` waits for a name in use to come free: 1 s if its keeper is suspected, and 3 s if the arbiter's answer has taken 100 ms.
A trace showed the 1 s in a return of 3.7 s. That the late runs had the 3 s is by reading and by their times; a slow answer was not staged.

**Wrong guess.** That a recruit for a dead node made the leader catch up again. Restarts up to 3.2 s apart made no return later.

**Fix.** The leader joins first, which fails at once if there is no such listener. That test's service is now back after 2.6 to 2.8 s in four runs, against 3.7 to 3.8 s.

**Test.** That one, unchanged. It failed only by chance without the fix.

## Open

It failed again at `c1530d27`, after 5.54 s. In that log a recruit for the dead node failed after 2.8 s, and the workers began 2.6 s later. So the guess above may not have been wrong: the leader asked that node again, and hired nobody meanwhile.
Catching up no longer waits for such a node. That is by reading, and is not shown to be the cause: a listener's desk on the dead node would fit those times too.
