# The keepers' tests failed by chance

Status: fixed.

## `a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals`

**Found by** CI, whose output had lost the reason. Run four or five at a time on three cores, it failed in 5 of 118 runs: `attach` gave status 0, and one number was missing.

**Cause.** Our first suspects were the keepers' election and handover, and they were innocent. Once the test printed the job's stderr, that said `echo: write error: Interrupted system call`.
The test ends its job by `SIGTERM`, which the script traps. Now and then that came while an `echo` of a few bytes waited for its stream to be attached again after the failover.
The node took a stream that could not send for one that had no room, and failed the write, which a pipe would never do. So it was [a bug of every stage](bug-a-signal-failed-a-write-that-had-room.md), and the fix is there.

**Test.** `jobs::a_signal_fails_no_write_that_waits_for_a_failover` sends a signal every 10 ms through the same cuts. It failed 6 runs of 6 before the fix, with gaps of 20 to 30 lines.
A first form, with one signal while the arbiter was down, passed without the fix: a write that is refused for want of a verdict was already made again. The old test, unchanged, then passed 100 runs of 100.

## `stages_that_were_meant_for_a_dead_node_leave_the_callers_too`

**Found by** CI: `run --detach` warned that its job "does not answer".

**Cause.** A process that is placed on a node which has just died starts elsewhere after 2.7 s, and a command warned of a silent job after 2.5 s. So the warning came if the dead node was chosen for a keeper, and a poll fell in between.
The job was not yet there to answer, so the warning was untrue.

**Fix.** A start warns only after the 20 s that it allows for placing. By reading, it also left on the caller's node a stage whose warden had no pid yet, and now moves that too. The test, unchanged, passed 100 runs of 100.

## The tests of a keeper that was given up

They had failed in a quarter of their runs, and were then made to move that keeper off the streams' standbys first. That hid a bug: without the arbiter, a cut of a standby ended the job's empty streams.
[Patient streams](jobs.md#a-job-failed-where-it-should-have-waited) cure it, and the old staging is back.

Only the newer `a_job_is_called_lost_only_once_its_missing_keeper_is_known_to_be_dead` still moves its keeper, since it needs one that has lost its streams. Without that it staged another case in 2 runs of 3:
the standby was cut off, the holder died just after the healing, and the job failed for a lost stage.

## `saved_output_outlives_the_death_of_a_standby_as_the_arbiter_forgets`

It failed in 1 of 3 runs, with "Address already in use". If the standby's machine also had a member of the arbiter, the test's cluster started that member with the others, and a second one with the node.
A machine's restart now keeps a member that runs. The test is unchanged.
