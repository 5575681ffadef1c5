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

**Still open.** If each `b` has read part of a write near 4 MiB and must write as much before it reads on, and the writers' copies are on the same node, they can still fill the quota between them. Bytes
that are saved cannot be refused, so no rule with a hard limit lets every such pipeline through. It should fail with `EDQUOT`, but a node cannot tell it from a
reader that is merely slow, for which no error is allowed. `pipelines_on_one_node_go_on_though_their_middle_stages_write_more_than_they_read` is expected to fail.

**Why no rule of admission cures it.** Each such stage needs its input and its output held at once, so a single pipeline of seventeen needs more than the default quota, in whatever order writes are let in.
Room could be kept for each depth of a pipeline, as routers keep buffers for each hop, which would cure it up to a depth of about four. But that room is taken from the first depth, and a program
such as `paste`, which has read part of a large write from each of five inputs, goes on today and would then stand still. A node cannot know which of the two a program is. So that would only move the deadlock, and it was not built.

**Cost.** Near the quota, a large write that waits is refused and repeated, and so loses its turn among the writers of its stream.
