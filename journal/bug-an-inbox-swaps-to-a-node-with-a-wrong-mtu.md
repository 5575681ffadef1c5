# An inbox swapped to a node that had just got a wrong MTU, and stayed there

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), a node with one of a FIFO's two readers stopped passing large packets out. The other reader moved away from the holder 60 ms later.
After 4.4 s that reader and a writer, both on healthy nodes, had errors, though two healthy nodes had a copy. A standby took over 0.2 s too late for them. Every saved byte was read.

**Cause.** A swap needs only small frames, so the inbox went to the faulty node. It then had two standbys: the old holder, and the target of the move. Another stream's frame blocked its link to the second,
so nothing could be saved and neither could be demoted. Its link to the first carried only small frames, and worked. A holder [gave way](bug-a-starved-standby-takes-over-too-late.md) only if it had one standby.
Why the standby whose link is stuck does not take over in time was not traced.

**Fix.** A holder with several standbys gives way too, to one whose link works. Another may have bid already, so that one is only told that the holder is gone, and asks for a verdict.
The holder does so after 1.7 s. After 2.4 s the large pings of its own election had blocked that link too. One that has saved bytes still does not give way.

**Test.** `overlapping::a_reader_that_moves_as_another_sharer_gets_a_wrong_mtu_keeps_its_writer`.

**Cost.** Such a handover needs the arbiter. While that is down it waits, or ends the stream, which has no saved bytes then.
