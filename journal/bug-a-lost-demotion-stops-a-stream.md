# A demotion that was lost with its node stopped a stream

Status: fixed

**How it showed.** Seed 3050004061: long after a pause had ended, a move was refused as busy.

**Cause.** A standby that was lost and came back was seeded anew, but not told again that it was to be demoted. The holder did not depend on it and chose no other, until some command happened to be fed.

**Fix.** The demotion follows that seed, as it does after a reset.

**Test.** `found::waits::a_standby_that_was_lost_hears_again_of_its_demotion`.

**Cost.** None.
