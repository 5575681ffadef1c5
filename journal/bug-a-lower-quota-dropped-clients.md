# A reload that lowered a quota dropped clients

Status: fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** `quota-memory` went from 64 to 16 MiB while 24 programs each had a write of 1 MiB waiting. Nine were dropped at their next call, with their saved input.

**Cause.** A user whose calls are far past the quota is taken to flood the node. Those that an earlier quota had let in were judged by the new one.

**Fix.** They are judged by the highest quota that any of the user's present clients has had. New calls are refused by the new one.

**Test.** `security::quotas::a_lower_one_drops_no_client_for_its_calls_in_progress`.
