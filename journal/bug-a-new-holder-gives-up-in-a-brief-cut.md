# A standby that has just won gives an empty stream up in a brief cut

Status: open

**How it shows.** Seed 3061002894. A filter hides the holder for over 3 s, and a standby wins. Just then its own node is cut off from the others and from the arbiter. About 1.25 s later the ends on that node get `Lost`, though a cut of under 1.5 s must cause no error. The stream has no saved bytes.

**Cause.** The winner needs a second verdict, and cannot get it. With no bytes to keep it gives up, so that its ends hear in time. That time counts from the filter, which has healed, and not from the cut.

**Why it is still open.** No fix has been tried, for lack of time. To wait longer would make the error late if the first fault goes on.

**Test.** `found::bystanders::a_standby_that_has_won_late_outlasts_a_brief_cut` is expected to fail. It holds the win back by 2.5 s; the test before it, whose standby wins early, passes.
