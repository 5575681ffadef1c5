# A retired worker's stderr was dropped

Status: partly fixed

**Found by** an independent test of services.

**How it showed.** The stderr of an attached `serve` was read slowly, and its worker was scaled away. After a drain of the leader's node, or a removal, about 20,000 of 30,000 lines never came, and nothing said so.

**Cause.** A worker ended once its output was sent. The only copy was then in the leader's memory, which dropped it as it resigned.

**Fix.** A retired worker ends only once the caller has shown its output, so it can send that to the next leader too. A removal kills workers at once, so the leader's node keeps the log for the caller, who fetches the rest.

**What remains.** If the log is full at a removal, what the workers still hold is lost. `serve` then says so.
Lines that it has yet to show are lost in silence if the service is removed during a change of leader, or if their worker fails and the leader then changes.

**What failed.** At first every worker waited so. A second independent test stopped `serve` and crashed a worker, which then neither reset its client nor was replaced.
`a_crashed_worker_is_replaced_while_the_caller_is_stopped` now holds that.

**Tests.** `services::endings::a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained` and `and_though_the_service_is_removed`.

**Cost.** While nobody reads the stderr of `serve`, a retired worker with output holds up the drain of its node.
