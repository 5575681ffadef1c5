# `jobs cancel` spared other process groups

Status: fixed.

**Found by** an independent test of `run`. After the cancel of `timeout 60 WORK; echo done`, WORK ran on, and the command said that the job had had SIGKILL.

**Cause.** Every signal went only to the first process's groups, as a terminal's would.

**Fix.** A job's SIGKILL goes to every process of each stage. Its SIGTERM still goes to the groups.

**Test.** `jobs::a_cancel_kills_what_has_left_the_stages_process_group`.

**Cost.** None.
