# A spawn succeeded at the quota, and its child never ran

Status: fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** Four dispatchers of one user spawned workers at `quota-processes`. Of 400 spawns that succeeded, 22 children never ran, and the saved bytes of the pipes that they had been given were gone. Nothing was logged.

**Cause.** The quota was checked when the call was read, but the place was taken only after the reply. Two parents that were read in one turn both passed, and the second child was killed.

**Fix.** The place is taken when the call is made. A parent that moves with a spawn in progress needs room for that child too, or its move is refused.
The node's own programs make no such check, and hear of a child that finds no place as of one that has died. The log now says why.

**Test.** `security::quotas::every_spawn_that_succeeds_in_a_race_for_the_last_place_runs`. Without the fix seven spawns succeeded for one place. The finder's script now loses none of 400.
