# A retired worker's stderr was dropped

**Found by** an independent test of services.

**How it showed.** The stderr of an attached `serve` was read slowly, and its worker was scaled away. After a drain of the leader's node, or a removal, about 20,000 of 30,000 lines never came, and nothing said so.

**Cause.** A worker ended once its output was sent. The only copy was then in the leader's memory, which dropped it as it resigned.

**Fix.** A retired worker ends only once the caller has shown its output, so it can send that to the next leader too. A removal kills workers at once, so the leader's node keeps the log for the caller, who fetches the rest.

That still lost what workers held beyond a full log at a removal, and all unshown lines if the leader changed before a removal or after their worker had failed.
So a worker that is killed or fails now empties its pipe, and leaves what is unshown in its own node's memory. The caller fetches that when a worker ends, after a change of leader, and after a removal.
A process that outlives the worker would move with drains, but would hold a place in the quota for a caller that may be gone.

**What remains.** Those lines are lost if that node stops too before the caller has fetched them, and the leader that had them has gone. `serve` then says so, if it had seen that worker.
Test: `known_issue_and_though_the_crashed_workers_node_has_restarted`, which is expected to fail.

**What failed.** At first every worker waited so. A second independent test stopped `serve` and crashed a worker, which then neither reset its client nor was replaced.
`a_crashed_worker_is_replaced_while_the_caller_is_stopped` now holds that.

**Tests.** `services::endings::a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained`, `and_though_the_service_is_removed`,
`and_though_it_is_removed_with_a_full_log`, `and_with_a_worker_that_waits_to_write`, `a_stopped_caller_shows_all_after_a_new_leader_and_a_removal` and `and_a_crashed_workers_last_line_after_a_new_leader`.

**Cost.** While nobody reads the stderr of `serve`, a retired worker with output holds up the drain of its node.
