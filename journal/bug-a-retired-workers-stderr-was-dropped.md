# A retired worker's stderr was dropped

Status: fixed, but for a removal far ahead of the reader

**Found by** an independent test of services.

**How it showed.** The stderr of an attached `serve` was read slowly, and its worker was scaled away. After a drain of the leader's node, or a removal, about 20,000 of 30,000 lines never came, and nothing said so.

**Cause.** A worker ended once its output was sent. The only copy was then in the leader's memory, which dropped it as it resigned.

**Fix.** A worker ends only once the caller has shown its output, so it can send that to the next leader too. A removal kills workers at once, so the leader's node keeps the log for the caller, who fetches the rest.

**What remains.** If the log is full at a removal, what the workers still hold is lost. `serve` then says so.

**Tests.** `services::endings::a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained` and `and_though_the_service_is_removed`.

**Cost.** While nobody reads the stderr of `serve`, a worker that has ended with output is not replaced, and holds up the drain of its node.
