# Other programs' writes could stall a stage's moves and signals

Status: fixed

**How it showed.** Twenty-four processes opened 50,000 local files for writing, over and over, on the three processors of a node. A stage's move stood still for 11 s, until they ended.

**Cause.** Only a watch on a whole file system hears of names being made and removed, and it hears of every process on the machine. The warden read its queue until that was empty, and did
nothing else meanwhile.

**Fix.** The kernel is told to leave out writes that go through the mounts of the node or of the machine's first process, which no stage has. Others' making, renaming and removing of files comes with no
mount, and is still heard. So the warden reads a small part of the queue at a time, between its other work. A move puts a fence in the queue, and needs only what is before that (`warden/writes.rs`).
If that takes over 4 s, the machine is overloaded, and the move is refused with that reason. Nothing is dropped, so the stage can move again as soon as the warden has caught up.

A limit on the queue was considered first. But a stage whose events have once been dropped could never move again, so a busy moment would pin every stage of the machine.

**Test.** `files::a_warden_does_not_hear_what_others_write`, `files::a_warden_that_is_far_behind_misses_no_write_of_its_stage`, and in the crate `stage`,
`a_long_queue_is_read_in_parts_and_only_as_far_as_the_fence_is_waited_for`.

**Cost.** That refusal. One more small file system for each stage, and two more marks for each mount. A local file that a process outside the stage has opened and passed to it keeps the stage from moving only while it is open.
