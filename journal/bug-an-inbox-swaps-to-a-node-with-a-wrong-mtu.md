# An inbox swapped to a node that had just got a wrong MTU, and stayed there

Status: open

**How it showed.** In [the audit](audit-of-the-promises.md), a node with one of a FIFO's two readers stopped passing large packets out. The other reader moved away from the holder 60 ms later.
After 4.4 s that reader and a writer, both on healthy nodes, had errors, though two healthy nodes had a copy. A standby took over 0.2 s too late for them. Every saved byte was read.

**Cause.** A swap needs only small frames, so the inbox went to the faulty node. It then had two standbys: the old holder, and the target of the move. Another stream's frame blocked its link to the second,
so nothing could be saved and neither could be demoted. Its link to the first carried only small frames, and worked. A holder [gives way](bug-a-starved-standby-takes-over-too-late.md) only if it has one standby.
Why the standby whose link is stuck does not take over in time was not traced.

**Fix.** None was tried, for lack of time.

**Test.** `overlapping::a_reader_that_moves_as_another_sharer_gets_a_wrong_mtu_keeps_its_writer`, which is expected to fail.

**Cost.** None.
