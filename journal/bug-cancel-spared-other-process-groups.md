# `jobs cancel` spared other process groups

Status: fixed.

**Found by** an independent test of `run`. After the cancel of `timeout 60 WORK; echo done`, WORK ran on, and the command said that the job had had SIGKILL.

**Cause.** Every signal went only to the first process's groups, as a terminal's would.

**Fix.** A job's SIGKILL goes to every process of each stage. Its SIGTERM still goes to the groups.

A second test found that work which held none of the job's streams still ran on, since its stage had ended for the keepers. The command now looks for such stages on all nodes, and kills them when the grace is over.

**Tests.** `jobs::a_cancel_kills_what_has_left_the_stages_process_group`, and `jobs::a_cancel_kills_what_has_let_go_of_the_jobs_output_too`.

**Cost.** A cancel waits 5 s longer if some node is silent.
