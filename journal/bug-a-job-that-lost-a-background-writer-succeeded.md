# A job that lost a background writer succeeded

Status: fixed for jobs; open for a plain `run`.

**Found by** an independent test of the jobs. A script sent its output through `exec > >(filter)`, and exited while the filter still printed. After a crash of its node `attach` gave 28 of 100 lines, with status 0.

**Cause.** The keepers took the report that a stage's first process has exited (`Outlived`) for its last (`Exited`). So the loss of the stage afterwards was no loss.

**Fix.** They ignore `Outlived`. A stage has a status only once all that it has left running has let go of its streams.
To let only `attach` wait for that was rejected: `wait` would have given 0 for a job that then failed.

**Cost.** `wait` and `jobs` now count a job as running while a process that it has left behind holds its output.

**A plain `run`** returns a second after its stages' first processes, as a shell does, and nothing can take a status back. If it waited, `run 'server &'` would never return. To wait only while its stdout is a pipe
would hang every script whose own output goes to one. So a later loss is only reported on stderr.

**Tests.** `jobs::attaching::a_job_that_loses_what_a_stage_has_left_writing_fails`, and `a_plain_run_that_loses_what_a_stage_has_left_writing_fails_too`, which is expected to fail.
