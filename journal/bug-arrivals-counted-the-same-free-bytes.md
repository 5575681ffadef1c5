# Several arrivals counted the same free bytes

Status: fixed

**How it showed.** A node passed its budget when several processes moved to it at once, and their inboxes had filled since they reserved.

**Cause.** Each source was told of all the free bytes, and nothing was checked when its seal came. Saved states were never checked against the budget.

**Fix.** The target checks each seal against what is free then, and yields with `TargetFull` if it does not fit, so the source resumes with no verdict.
A state that does not fit is taken only while no other is being restored: to refuse it always would pin every process that is larger than the budget.

The refusal exposed a gap. A writer's move counted an inbox as protected once that was sealed for its reader's move, and gave up its own copy of the bytes.
After a refusal they were on one node until a mirror was found. The writer's move now waits for the outcome.

**Tests.** `doubting::a_move_keeps_its_second_copy_while_the_inbox_is_sealed_for_a_target_that_may_refuse`,
`doubting::several_arrivals_do_not_take_the_same_free_bytes`, `doubting::only_one_saved_state_at_a_time_may_pass_the_budget`.

**Cost.** A move can be refused after its seal. `Yield` carries the reason.
