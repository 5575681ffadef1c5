# A removed job came back, and a removal called its job lost

Status: fixed.

**Found by** an independent test of the jobs. Under pauses and cuts 12 of 225 removed jobs were listed again, 6 of them with output that had been read. And within 4 s of a crash `jobs remove` said that a job which it had just removed was lost.

**Causes.** Nothing recorded a removal, so a keeper that woke could not tell it from its peer's death. The command took "no process is left" for "there was no job".

**Fix.** The keepers stay as a [tombstone](jobs.md#keepers-pool-their-streams-in-place-of-ranking-their-losses) while one that they have replaced may come back.
A review of that found one more way: with both keepers' nodes paused, `--force` killed the stages, found no keeper on the nodes that answered, and succeeded. It now succeeds only once both keepers have confirmed, or every node that may have one has answered.

Its test fails on the last release, but passes with the tombstones alone, since its stage has ended by the time that the command looks.

`run --detach` also printed an id when a stage had been lost before it started, which the audit saw once in a partition. It now fails, and removes the job. No test stages that.

**Tests.** In `jobs`: `a_job_that_is_removed_while_a_keeper_is_paused_stays_removed`, `a_removal_is_not_confirmed_while_both_keepers_are_paused` and `jobs_that_are_removed_just_after_a_crash_are_not_called_lost`.
