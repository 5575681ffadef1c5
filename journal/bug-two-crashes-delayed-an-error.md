# A writer's crash was reported late if the standby crashed too

Status: fixed

**How it showed.** `crashes_during_handoffs` now and then had an error after 6.6 s.

**Cause.** There were two. A reader moved to its dead writer's restarted machine, which [counted the silence anew](bug-an-end-inherited-a-silence.md). Or the standby's node crashed after the writer's,
and took the arbiter's majority along. A holder reports no loss that its standby has not agreed to, since it may have been deposed and the writer have closed in good order at its successor.

**Fix.** If the writer's node and the standby's have both hung up and fallen silent, the holder reports the loss at once. It still grants and ends nothing without a verdict.

**Test.** `a_writers_crash_is_reported_though_the_standby_has_crashed_and_the_arbiter_is_down`.

**Cost.** Two resets and then a partition look like two crashes. A reader beside a deposed holder may then be told of a lost writer that it has only been cut off from.
No read ends early for that: `two_resets_and_a_partition_end_no_read_before_its_saved_bytes`.
After a loss of power there is no reset, and [the error is still late](bug-a-second-fault-delays-an-error.md).
