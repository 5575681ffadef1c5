# A slow connection trusted a closed listener

Status: fixed

**How it showed.** A listener closed, and another took its name. A node that remembered the old one connected, and over a slow link the desks still named a sharer of that for over 3 s. The connection was then refused, as if nobody listened.

**Cause.** After 3 s a connection no longer asked the arbiter again, so that an unanswered query could not put a refusal off past 5 s after a sharer's death.

**Fix.** That haste is kept for a refusal that follows the loss of a node. After any other wait, a connection that has only gone by memory asks first.

**Test.** `found::slowness::a_connection_that_has_waited_for_a_closed_listener_finds_the_next_of_that_name`.

**Cost.** One more field in an opening that moves, and one more query before such a refusal.
