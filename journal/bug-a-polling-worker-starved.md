# A worker that polled `accept` starved, and a connection was never refused

Status: fixed

**How it showed.** With no fault, a worker that polled less often than every 600 ms, on a node that was none of its listener's desks, never got a waiting
connection. And after a desk had been starved for a minute, a connection to a listener that then closed waited for ever.

**Causes.** Word of a waiting connection expired before the next poll, and each poll was over before a desk could answer it. The starved desk was released
as an idle peer while it owed an answer, so it was never asked again.

**Fix.** Such word stays until it is tried, or its node is suspected. An accept that can wait still ignores old word. A desk that owes an answer is not idle.

**Tests.** `listening::a_worker_that_polls_seldom_gets_a_waiting_connection`, `listening::a_connection_is_refused_after_a_desk_was_starved_for_a_minute`.

**Cost.** A listener may seem readable once for a connection that another sharer took long ago, and a busy worker's node keeps its links to such callers.
