# One user could use up root's fanotify groups

Status: fixed

**How it showed.** By reading: with 128 groups, or 128 stages, one user left none for the wardens of others, whose stages then could not move.

**Cause.** Each warden's group counted as root's. So did each that a program made, since root makes the stage's user namespace.

**Fix.** A warden makes its group on its user's account, and the stage's namespace allows none.

**Test.** `confinement::a_stage_cannot_make_fanotify_groups_that_count_as_roots`. The warden's half has no test, as the limit is the whole machine's.

**Cost.** An ordinary user's program cannot use fanotify in a stage.
