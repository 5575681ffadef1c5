# Passed sockets stopped all of a user's streams

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Sockets that were passed to a worker took its user to twice `quota-streams` on that node. From then on no stream of that user there took even one byte.

**Cause.** Passed ends come in writes, so past that quota every write was held back, and at twice the quota none was taken.

**Fix.** Both rules apply only to writes that pass ends.

**Test.** `bystanders::ends_that_are_passed_beyond_the_quota_stop_only_the_passing_of_more`.

**Cost.** None. A write that passes ends still waits at twice the quota, until some are closed, and is not refused.
