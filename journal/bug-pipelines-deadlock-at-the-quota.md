# Pipelines deadlocked at the quota

Status: partly fixed

**How it showed.** One user ran `a | b | c` 24 times, with writes of 4 MiB and every `b` on one node. All stood still, with no fault and no error.

**Cause.** The quota was filled by bytes that only `b` could free, and `b` had to write before it would read again. Three kinds of bytes did that: large
writes in inboxes, declined writes that waited in outboxes, and mirrors of another node's inboxes.

**Fix.** In `crates/core/src/budget.rs`:

- The larger a write is, the further short of the quota it is stopped, in outboxes and in inboxes. So smaller ones still find room.
- An account whose outboxes are nearly empty may make any write that fits.
- A waiting write that would use up the room for the largest write is refused whole, and its library tries again.
- Mirrors still make an account tight, but no longer stop it.

**Tests.** Those from `pipelines_go_on_though_large_writes_fill_the_quota_of_their_middle_stages` on, in `lab/sim/tests/scenarios/quotas.rs`.

**What that left.** If each `b` has read part of a write near 4 MiB and must write as much before it reads on, and the writers' copies are on the same node, they can still fill the quota between them. Bytes
that are saved cannot be refused, so no rule with a hard limit lets every such pipeline through.

**Why no rule of admission cures it.** Each such stage needs its input and its output held at once, so a single pipeline of seventeen needs more than the default quota, in whatever order writes are let in.
Room could be kept for each depth of a pipeline, as routers keep buffers for each hop, which would cure it up to a depth of about four. But that room is taken from the first depth, and a program
such as `paste`, which has read part of a large write from each of five inputs, goes on today and would then stand still. A node cannot know which of the two a program is. So that would only move the deadlock, and it was not built.

**Cost.** Near the quota, a large write that waits is refused and repeated, and so loses its turn among the writers of its stream.

## Telling a standstill from a slow reader

A slow reader makes no calls, while a `b` that is stuck repeats its refused write. So `process/standstills.rs` adds up the unread input of the processes that do. If those bytes alone keep a write out, it may use
the room that is kept for smaller ones, provided that its reader waits. Nothing is taken from the first depth, since that room is given only where the write would have been refused for ever.
If the stuck bytes leave no room even so, and none was read for 3 s, one write fails whole with `EDQUOT`. The quota stays hard.

**What went wrong.** At first the `a`s got that room too, and filled it. It now goes only to a process that has unread input. Writes that had begun to wait before the account was full
are now refused later too, as they would hold room that no count of unread input explains.

**Measured.** One run each on real nodes, with an ordinary user's Python stages that read 1 MiB and write 4 MiB, all on one node. Twelve pipelines of three stages had stood still for 30 s, and now ended in 5 s.
One of fourteen stages had stood still too, and now got `EDQUOT` after 4.1 s.

**Tests.** `such_pipelines_go_on_if_each_stage_is_one_process`, `a_pipeline_that_cannot_fit_its_quota_is_told_so_and_one_that_waits_for_a_reader_is_not`.

**Still open.** A stage may read in one process and write in another, or wait for anything but its own refused write. It then looks like a slow reader, for which no error is allowed.
Such pipelines go on if the next stage takes each write whole. `and_though_their_last_stages_read_a_write_in_parts` is expected to fail. Each node also counts only its own stuck bytes.
To give the last of the quota to any write for which a read waits, even for a part, was tried. That test still stood still, and seven others of `quotas::` and `shut_out::` failed.
Waits through streams on one node [are followed now](bug-writes-waited-in-silence-for-memory.md).

## Queues that are kept for a dead sharer

They counted against their user, who could not free them, so the next job found its quota half used. Once their stream is over they now count only against the node's `budget`, and as
[exposed bytes](bug-a-new-copy-took-too-long.md), which bounds them. Test: `queues_that_are_kept_for_a_dead_sharer_leave_their_user_the_quota_and_the_shared_budget`.
