# A large job never got its second copy back

**Found by** an independent test of jobs.

**How it showed.** With `quota-memory` at 512 MiB and the default `budget`, a job kept 200 MB. After a crash both its keepers stayed on one node, and a SIGTERM of that lost the output after 60 s.

**Causes.** A keeper moves as one image, which must fit the users' part of the target's budget, but only the quota bounded it. And a stopping daemon did not count a keeper's output as saved bytes.

**Fix.** Jobs keep at most half of that part. Without `drain-timeout`, SIGTERM waits while the node has the only copy of a job's unread output.

**Test.** `security::jobs::a_quota_above_the_budget_leaves_a_keeper_small_enough_to_move`.

**Cost.** With the default budget, a quota above 160 MiB lets jobs keep no more than 80 MiB.
