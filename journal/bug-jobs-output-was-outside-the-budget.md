# Jobs' output was outside the budget

**Found by** an independent test of jobs. Forty users, each within their quota, took a daemon with a budget of 256 MiB to 1,170 MiB.

**Cause.** Unread output was bounded only for each user.

**Fix.** All users' jobs share as much as the budget, with the usual reserves and floors. A job that gets nothing is `blocked`, and can still be read. `status` and `nodes` do not count these bytes; `jobs` shows them.

**Test.** `security::jobs::many_users_jobs_together_stay_within_the_budget`.

**Cost.** With the defaults, a sixth user's jobs on a full node keep 1 MiB, and not 32.
