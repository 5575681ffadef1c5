# A swamped arbiter gave held names away

Status: fixed

**Found by** an independent test of the limits. With 400,000 names and a restart of all members, names were refused for 99 s and more, and 232 were given twice.

**Cause.** Every node asked for all its names at once, a member dropped what did not fit its queue, and each miss was asked again every second. The hold on free names ended by the clock, whoever was still asking.

**Fix.** A node asks about only its part of 8,192 doubted names at a time, and a name waits in that queue at most once. A member's queue takes twice that. A name that a process waits for does not queue.
Each node says when it has had an answer for all its names, and free names are held until every node of the last generation has said so or has lost its lease. The records of jobs' terms, which last while a name is kept, wait for that word too.

| other option | why not |
| --- | --- |
| Extend the hold at each reclaimed name | It guesses again, from a silence. |
| Stop reading from a node when the queue is full | Its renewal then waits behind its names, and it hangs up after 2 s. |
| A window that grows and shrinks with the answers | It needs a threshold of lateness. The roster's size is known, and gives the same bound. |

A user's share of the names depends on who came first, so a reclaimed name is not held to it. Otherwise one refusal would keep the hold on for ever.

**Test.** `ledger::tests::free_names_are_held_until_each_node_of_the_last_generation_has_claimed_its_own`.

**Cost.** New names wait for the slowest node of the last generation. It needs protocol 51.

**A regression of that fix.** An independent test gave one user over 20,000 names, by letting some lapse during a pause. After the next restart of the arbiter the excess was refused for good, its node was never through, and no user got a new name. A name that is reclaimed is now held only to the limit for all users, and a node that meets that limit is no longer waited for. Test: `names::tests::a_user_who_has_too_many_names_stops_nobody_else`.
