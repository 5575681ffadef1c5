# A holder waited for the arbiter, though its standby had heard the verdict

Status: fixed

**How it showed.** A holder won an election and was cut from the arbiter before it heard so. The stream stood still in silence for as long as that lasted.

**Cause.** The standby that had lost said only that it was gone, which a standby that has won says too.

**Fix.** A standby that goes without taking over says that it yields, and remembers that for ten minutes in case the holder could not hear. A winner whose second verdict does not come asks the old holder to yield.

**Test.** `no_verdict::a_holder_whose_standby_has_lost_the_election_does_not_wait_for_the_arbiter` and `a_winner_needs_no_second_verdict_once_the_old_holder_is_back`.

**Cost.** The protocol has changed.
