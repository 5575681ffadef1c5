# Commands for jobs hung on a drained machine

**Found by** an independent test of jobs. After a drain of the user's machine, `wait`, `attach`, `jobs` and `jobs cancel` waited for an uncordon, though the job had ended.

**Cause.** They are processes, and joined only nodes of their own machine.

**Fix.** They get a pass from the drained node and join another, as `run` does.

**Test.** `jobs::its_commands_work_on_a_drained_machine`.

**Cost.** None.
