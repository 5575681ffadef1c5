# After a failover, one user's copies stopped the others' shared writes

Status: fixed

**Found by** the runs of [lasting faults](faults-that-last.md).

**Cause.** One user gets three quarters of a node's `shared-budget`, and the last few percent are only for short queues. But a copy that saves bytes after a death is never refused, so a user's copies could pass the whole.
Every other user's write to a shared stream there then waited until a reader asked for it.

**Fix.** What a user has beyond the most that it could have been given takes no room from the short queues of others, which are those of up to 64 KiB.

At first it was left out of every sum. A node that was full then took further standbys, which `a_full_node_takes_a_stream_without_a_standby_only_if_no_other_has_room` caught.

**Test.** `recopying::a_user_whose_copies_have_passed_the_budget_in_a_failover_holds_up_no_other`.

**Still open.** Several users together can fill the budget, with or without a failover. Writes then wait for a reader, as [the setting](../docs/deploy.md) says.

**Cost.** Such a node can hold up to 14% of the budget more.
