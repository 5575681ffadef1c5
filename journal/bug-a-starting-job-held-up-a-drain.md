# A starting job held up a drain

Status: fixed.

**Seen** twice in the four upgrades of the audit's plot `upgrade-and-back`, seed 2: a drain had not ended after 25 s, and `run --detach` on that node said that it was waiting for the drain.

**Cause.** The command has a process on its node, with the job's streams. To ask the job's keeper it made a second one, and if the machine's only node had begun to drain meanwhile, it waited
for that node to open. The drain waited for the first process.

**Fix.** Until it has handed its streams over, it asks through the process that it has. After that it holds nothing, and may wait. If the start fails, it leaves the node before it removes the job.

**Test.** `jobs::a_drain_that_begins_while_a_job_is_being_started_on_that_machine_ends` in `crates/cli/tests/programs`, which fails without the fix.

That test once failed by chance. It uncordoned the node as soon as the drain had ended, which could be before the command had seen the drain and said so. The command now goes on through another machine, so the test leaves the node drained.
