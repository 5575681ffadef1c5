# A job passed a masked file for absent

Status: fixed for jobs, and open for what a line leaves running

**Found by** the author of the mask, who listed it.

**How it showed.** A job that had been denied its caller's file had status 0 for a `wait` on another machine.

**Cause.** Only the caller's machine can check the path, and to fail every such job would have failed each search of `PATH`.

**Fix.** Those searches are now answered by the description, and the log tells them from denials. A denial that cannot be checked gives 125.

A process that a line leaves running can still take a denial for absence after `run` has returned, when no status is left to change. To kill it at the denial would end daemons for files that nobody has. `machines::masks::what_a_line_leaves_running_takes_no_masked_file_for_absent` is expected to fail. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_job_that_was_denied_a_path_does_not_succeed_for_a_command_on_another_machine`.

**Cost.** Such a job has 125 there even if its caller lacks the file too.
