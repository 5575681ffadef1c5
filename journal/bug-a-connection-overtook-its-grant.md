# A new connection was lost when its first frames overtook its grant

Status: fixed

**How it showed.** With no fault, a connection that had just been made failed as `Lost`.

**Cause.** The grant has the accepting node make its inbox, and travels in another lane than the caller's first attach. An attach that came first was told that there was no such inbox.

**Fix.** Frames for the inbox of an open claim wait for the claim's answer.

**Test.** `listening::a_connection_is_not_lost_when_its_first_frames_overtake_its_grant`.

**Cost.** None.
