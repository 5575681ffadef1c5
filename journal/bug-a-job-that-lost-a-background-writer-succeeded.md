# A job that lost a background writer succeeded

Status: fixed for jobs; partly fixed for a plain `run`.

**Found by** an independent test of the jobs. A script sent its output through `exec > >(filter)`, and exited while the filter still printed. After a crash of its node `attach` gave 28 of 100 lines, with status 0.

**Cause.** The keepers took the report that a stage's first process has exited (`Outlived`) for its last (`Exited`). So the loss of the stage afterwards was no loss.

**Fix.** They ignore `Outlived`. A stage has a status only once all that it has left running has let go of its streams.
To let only `attach` wait for that was rejected: `wait` would have given 0 for a job that then failed.

**Cost.** `wait` and `jobs` now count a job as running while a process that it has left behind holds its output.

**A plain `run`** returns a second after its stages' first processes, as a shell does, and nothing can take a status back. If it waited, `run 'server &'` would never return. To wait only while its stdout is a pipe
would hang every script whose own output goes to one.

But the status misleads only a caller that waits for the end of the output too, and that one cannot tell when `run` has exited. So `run` now waits where `/proc` shows such a caller:
a shell that has no writing end of the pipe, and that either reads it, as for `$(run)`, or has started its reader after `run`, as for `run | b`.

**Open.** Any other caller still has its status after a second, and a later loss is only reported on stderr. That includes a script whose whole output goes to a pipe.
Nothing tells it from one that starts a server and must go on: until `run` has returned, the two make the same calls.

**Tests.** `jobs::attaching::a_job_that_loses_what_a_stage_has_left_writing_fails`, `closings::a_shell_that_waits_for_the_output_hears_that_a_background_writer_was_lost`,
`closings::one_that_does_not_gets_the_status_while_the_writer_lives`, and `jobs::attaching::a_plain_run_that_loses_what_a_stage_has_left_writing_fails_too`, which is expected to fail.
