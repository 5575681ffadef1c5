# A standby that has just won gives an empty stream up in a brief cut

Status: open

**How it shows.** Seed 3061002894. A filter hides the holder for over 3 s, and a standby wins. Just then its own node is cut off from the others and from the arbiter. About 1.25 s later the ends on that node get `Lost`, though a cut of under 1.5 s must cause no error. The stream has no saved bytes.

**Cause.** The winner needs a second verdict, and cannot get it. With no bytes to keep it gives up, so that its ends hear in time. That time seems to count from the filter, which has healed, and not from the cut.

**Why it is still open.** No fix has been tried, for lack of time. To wait longer would make the error late if the first fault goes on.

**Test.** `found::bystanders::a_standby_that_has_just_won_outlasts_a_brief_cut_from_the_arbiter_too` showed it. It passes since other changes to failover, probably only because the standby now wins earlier in a filter. So the bug is not known to be cured.
