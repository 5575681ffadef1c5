# Clients were dropped for their user's other calls

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Eighteen producers with 2,000 small writes ahead each were moved to one node. Every move completed, and the next of them to make a call was hung up on, with all its streams.

**Cause.** An arrival was admitted by the bytes of its calls, and not by their number. A user with twice the allowed number was then taken for a flood, and whichever client spoke next was dropped. Reads were never refused, so they could get there without any move.

**Fix.** A process whose calls would take its user past that number does not move in. A client is dropped only if its own calls are a flood. When the user's sum is, further reads are refused, so the memory has the bound that it had.

**Tests.** `security::waiting::calls_that_would_take_their_user_over_do_not_move_in` and `no_client_is_dropped_for_the_calls_of_its_users_others`.

**Cost.** Such moves are refused from 16,384 calls by default, where they did no harm below twice that. Refusals pile up in a frozen process, and each of those can now hold up to a flood's worth until its move ends.
