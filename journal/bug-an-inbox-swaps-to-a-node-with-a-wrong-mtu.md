# An inbox swapped to a node that had just got a wrong MTU, and stayed there

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), a node with one of a FIFO's two readers stopped passing large packets out. The other reader moved away from the holder 60 ms later.
After 4.4 s that reader and a writer, both on healthy nodes, had errors, though two healthy nodes had a copy. A standby took over 0.2 s too late for them. Every saved byte was read.

**Cause.** A swap needs only small frames, so the inbox went to the faulty node. Another stream's frame blocked the link from there to an end's node. In such a case the end warns the standby, which tries the holder
with a ping of full size and takes over when that sticks. But it is the holder that tells an end which standby to warn, and the new holder's answer was stuck too. So the end knew of none, or of one that had
been demoted, or of one that had missed the swap and tried the old holder. The standby that could have taken over exchanged only small frames with the new holder, and saw nothing wrong.

**Fix.** While frames are stuck between a holder and an end that has yet to attach, the holder sends its standbys that ping itself. Only the receiver of stuck frames is told of them, so the end tells
the holder if they are the holder's. A ping is only a test: who takes over is decided as before.

And a holder with no saved bytes now [gives way](bug-a-starved-standby-takes-over-too-late.md) though it has several standbys, to one whose link works. Another may have bid already, so all are only told that the holder
is gone, and ask for a verdict. At first the others were dismissed, and one that won just then took the stream with it (`a_holder_that_gives_way_dismisses_no_standby_that_may_have_won`).
The holder gives way after 1.7 s. After 2.4 s the large pings of its own election had blocked that link too.

A first attempt had the old holder name itself as the standby, and a standby that had missed the swap pass the warning on. That failed when the new holder demoted the old one, and was dropped.

**Tests,** in `overlapping::`: `a_reader_that_moves_as_another_sharer_gets_a_wrong_mtu_keeps_its_writer`, and for each direction `a_writer_outlives_a_swap_to_a_node_that_has_just_got_a_wrong_mtu`.

**Cost.** Nothing while frames pass. While they are stuck, a small frame for each such inbox and a ping of 9 KB for each standby's node, on each tick.
To give way to one of several standbys needs the arbiter. While that is down the stream waits, or ends, and has no saved bytes then.
