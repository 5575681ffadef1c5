# A peer's malformed stage could panic a node

Status: fixed

**How it showed.** By reading: a state with fewer than two outputs reached a `split_at_mut(2)`.

**Cause.** `Stage::restore` checked nothing.

**Fix.** It checks the plan as at a launch, and that the streams are exactly those of the plan.

**Test.** `a_state_whose_streams_are_not_those_of_its_plan_is_refused`.

**Cost.** None.
