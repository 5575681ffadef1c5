# A drained `run` lost its pipeline for want of the arbiter

Status: partly fixed

**How it showed.** In an independent test on real nodes, `run` went on through two other nodes after a drain of its own. One of those was killed while the arbiter was cut off for 14 s. The pipeline ended with 125, though no stage's node had a fault.

**Cause.** Its streams are shared meanwhile. With no verdict, an empty shared stream ends and a write that has been sent fails as unknown.

**Fix.** Its reads by offset make their stream *patient*, as a job's are, so both wait. A stage cannot be told to try again in any case.

**What that broke.** At first the library's `receive_at` did so too, and an independent test found that a write to such a stream hung past its own timeout. Now only `run` asks for it, and a timeout still counts:
`endings::a_programs_own_read_by_offset_makes_no_write_wait_for_one`, `patient::a_sent_write_does_not_outlast_its_timeout`.

**Tests.** `endings::an_empty_stream_that_is_read_by_offset_does_not_end_for_want_of_a_verdict`, and `patient::` in the simulator.

**Still open.** A test of the whole fault with `run` passed 59 times, and failed once, beside 35 other tests on four busy cores: an idle output of the stage got `Lost`. That was not reproduced, nor did 1,600 simulated crashes of either copy lose an idle writer.
So the cause is not known, and that test is not kept.
