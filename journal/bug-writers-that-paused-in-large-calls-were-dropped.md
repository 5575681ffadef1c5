# Writers that paused in the middle of large calls were dropped

Status: partly fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** Twelve Python workers of one user each wrote 4 MiB ahead, and then computed for seconds with the GIL held. Their node dropped four or five, with the saved bytes of their inputs.

**Cause.** A user's calls that are part of the way through their sockets may take half of `quota-memory`. When one more wanted room, the node dropped any of them that had stood still for 2 s.

**Fix.** A call waits behind those of its own user. At first the node did not look at a waiting client's socket, and an independent test found that its death went unreported meanwhile.
One that has hung up is now read to its end at once (`the_death_of_one_that_waits_behind_them_is_noticed`).

**Left.** All users' such calls share 128 MiB. If that is full, an administrator's call or a user's only one still has a stalled client dropped. To make it wait would let a few users stop everybody's large writes for ever.
A cure needs calls that can be refused part of the way through.

**Tests.** `security::fan_in::a_users_writers_that_pause_in_the_middle_of_large_calls_only_delay_each_other`; without the fix 5 of its 12 were dropped. The test after it shows what is left, and is expected to fail.

**Cost.** Seven of a user's programs that are stopped in calls of 4 MiB hold up that user's other such calls on the node, until one goes on or ends. A waiting call's timeout has not begun by then, and its client's later calls wait too.
