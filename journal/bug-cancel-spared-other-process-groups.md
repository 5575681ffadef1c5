# `jobs cancel` spared other process groups

Status: partly fixed.

**Found by** an independent test of `run`. After the cancel of `timeout 60 WORK; echo done`, WORK ran on, and the command said that the job had had SIGKILL.

**Cause.** Every signal went only to the first process's groups, as a terminal's would.

**Fix.** A job's SIGKILL goes to every process of each stage. Its SIGTERM still goes to the groups.

**What is left,** as a second test found: work that outlives the SIGTERM and holds none of the job's streams runs on. Its stage has ended for the keepers by then, so no SIGKILL is sent. `ps` lists it, and `kill` ends it.

**Tests.** `jobs::a_cancel_kills_what_has_left_the_stages_process_group`, and `jobs::known_issue_a_cancel_kills_what_has_let_go_of_the_jobs_output_too`, which is expected to fail.

**Cost.** None.
