# `jobs cancel` and `remove` spared work on a silent node

**Found by** an independent test of jobs.

**How it showed.** A job had left work running with `>log 2>&1 &`, and its node was cut off for 8 s. Both commands succeeded in silence, and the work went on for good.

**Cause.** Such a stage has let go of its socket, so only a command can end it, and the commands ignored silent nodes.

**Fix.** The stage tells its keepers that it lingers. Both commands fail if its node is silent, and name that. To fail for the node of any stage would refuse to remove every job that ever ran on a dead node.

**What failed.** At first the stage said so at its exit, when it often has yet to hear that its last process has gone. `jobs remove` then failed for ordinary jobs after a crash, as two older tests showed. To say so a second after the exit left that second unguarded. The exit now waits for that word too, for up to a second.
A stage that is given up before it could report its exit kills what it has left running.
A second independent test found that a plain `remove` could not be given again, and that both commands failed for a node that had been drained. Without `--force` nothing is now removed, and a drained node has no work.

Both also failed for work that had long ended, since the stage had closed its socket and could not say so. It now keeps the socket, and reports the end. So `cancel` also reaches that work with SIGTERM, where it used to wait out the grace and kill. That goes to processes of other groups too (`jobs::a_daemon_gets_that_sigterm_too`).
The keepers also take a restart of its node, or `declare-dead`, for its end (`jobs::nor_of_work_on_a_node_that_is_declared_dead`).
Work that is killed cannot report its end, so its owner's `kill` and `jobs cancel` tell both keepers, once its node lists no stage of the job (`jobs::nor_of_work_that_was_killed_by_its_id`, `nor_of_work_that_a_cancel_had_killed`).
Work that an administrator has killed, or that ended after its node was given up, is still not known to have ended. `jobs::known_issue_nor_of_work_that_an_administrator_has_killed` is expected to fail.
Work whose node was given up has lost its socket, and so gets no SIGTERM either: `jobs::known_issue_work_whose_node_was_once_given_up_gets_sigterm`.
By reading, both commands spared work on a node that the listings had forgotten, after 15 minutes. They now need its answer, and `declare-dead` lists it.
By reading, a node that no longer admits the user was taken to have none of the job's processes. That is so through a tunnel, but a node of the command's own machine turns the user away unheard. Such a refusal now proves nothing about lingering work, or about a replaced keeper.

**Tests.** `jobs::nor_of_work_that_had_ended_by_itself`, `jobs::nor_of_work_that_a_cancel_had_ended_gently`, `jobs::and_so_does_a_removal_without_force`, `jobs::but_not_of_one_that_was_drained` and `jobs::cancel_and_remove_say_that_work_on_a_silent_node_may_go_on`.

**Cost.** After `kill` has ended a stage of a job, it asks the keepers once, and waits some seconds if they are silent.
