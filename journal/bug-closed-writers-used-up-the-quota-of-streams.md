# Closed writers used up the quota of streams

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** After 8,191 writers had each sent ten bytes to a busy collector and closed, every opening of their user on that node failed with "close some". Nothing was open.

**Cause.** A closed writer's outbox stays as the second copy until it has been read, and counts as an end.

**Fix.** From half of the user's quota such outboxes retire at the next sweep, as they do in a drain: the inbox takes a mirror, and then lets them go. Not to count them would have left their number without a bound.

**Test.** `many_calls::writers_that_have_closed_give_their_places_in_the_quota_back`.

**Cost.** Those streams are copied to a mirror. A user who closes over half a quota of writers between two sweeps can still be refused for a moment.
