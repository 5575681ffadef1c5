# A drained `run` lost its pipeline for want of the arbiter

Status: fixed

**How it showed.** In an independent test on real nodes, `run` went on through two other nodes after a drain of its own. One of those was killed while the arbiter was cut off for 14 s. The pipeline ended with 125, though no stage's node had a fault.

**Cause.** Its streams are shared meanwhile. With no verdict, an empty shared stream ends and a write that has been sent fails as unknown.

**Fix.** Every read by offset makes its stream *patient*, as a job's are, so both wait. A stage cannot be told to try again in any case.

**Test.** `drains::the_stages_wait_if_either_is_killed_while_the_arbiter_is_out_of_reach`.
