# A question that the arbiter has forgotten costs a shared stream its saved bytes

Status: open

**How it shows.** A shared stream's holder and standby are parted by a pause or a cut, a reader may be away from the holder, and the arbiter has just lost its memory.
The readers get `Lost` in place of the saved bytes, though both copies live. About 3 in 10,000 of the simulator's seeds meet it.

**Cause.** The new generation refuses the old question, and the holder takes that refusal for the end. It should wait until it meets its standby again, or knows it to be dead.

**What was tried.** Nothing, for want of time.

**Test.** `a_forgotten_question_ends_the_wait_for_a_verdict` in `crates/sim/tests/scenarios/known.rs`, which is asserted to fail.
