# A retired worker's stderr was dropped

**Found by** an independent test of services.

**How it showed.** The stderr of an attached `serve` was read slowly, and its worker was scaled away. After a drain of the leader's node, or a removal, about 20,000 of 30,000 lines never came, and nothing said so.

**Cause.** A worker ended once its output was sent. The only copy was then in the leader's memory, which dropped it as it resigned.

**Fix.** A retired worker ends only once the caller has shown its output, so it can send that to the next leader too. A removal kills workers at once, so the leader's node keeps the log for the caller, who fetches the rest.

That still lost what workers held beyond a full log at a removal, and all unshown lines if the leader changed before a removal or after their worker had failed.
So a worker that is killed or fails now empties its pipe, and leaves what is unshown in its own node's memory. The caller fetches that when a worker ends, after a change of leader, and after a removal.
A process that outlives the worker would move with drains, but would hold a place in the quota for a caller that may be gone.

**A restart of that node** still lost those lines, if the leader that had them had gone. The node now also writes them to `stderr` in its state directory, and `serve` asks a node that was down again when it is back.
The files are deleted once they are shown, or when the node that sees `serve` end says so, which also frees the memory that they used to keep. If the machine of `serve` dies they stay, within `quota-memory`.
A crash of the node in the moment before the write loses them, as it does a running worker's. `serve` then says that they may be missing.
Tests: `and_though_the_crashed_workers_node_has_restarted`, `or_is_down_when_the_caller_resumes` and `no_disk_keeps_those_lines_once_the_caller_has_ended`.

A test of that found the files staying when a leader gave its caller up, and two losses in silence: the worker's node had left, or all nodes had restarted, while `serve` was stopped.
A leader that misses the caller at a running home now deletes the files too. `serve` checks its workers' nodes at each change of leader, and not only at the removal.
Tests: `nor_if_that_ended_while_its_nodes_were_down` and `a_stopped_caller_says_that_a_restart_may_have_cost_lines`.

**What failed.** At first every worker waited so. A second independent test stopped `serve` and crashed a worker, which then neither reset its client nor was replaced.
`a_crashed_worker_is_replaced_while_the_caller_is_stopped` now holds that.

**Tests.** `services::endings::a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained`, `and_though_the_service_is_removed`,
`and_though_it_is_removed_with_a_full_log`, `and_with_a_worker_that_waits_to_write`, `a_stopped_caller_shows_all_after_a_new_leader_and_a_removal` and `and_a_crashed_workers_last_line_after_a_new_leader`.

**Cost.** While nobody reads the stderr of `serve`, a retired worker with output holds up the drain of its node.

**Since then** all of this has been replaced: [attached-stderr-is-a-stream.md](attached-stderr-is-a-stream.md).
