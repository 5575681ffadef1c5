# A standby waited for ever for the consent of a dead node

Status: fixed

**How it showed.** Found by the simulator's sweep, in seed 90046936 at `21df2413`. A copy of a FIFO was never freed, and every opening of its name failed.

**Cause.** The holder had swapped to a node that then crashed and restarted, and the arbiter had lost its memory. The other standby asked the old holder to let it inherit, which needs
the dead node's word or the news of its restart. That news had come before the old holder began to keep this account.

**Fix.** The account starts from the nodes that are already known to be dead.

**Test.** `no_standby_is_left_to_await_the_consent_of_a_node_that_is_known_to_be_dead`, in the core's `estates`. The seed passes too.

**Cost.** None.
