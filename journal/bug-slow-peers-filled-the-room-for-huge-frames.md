# Slow peers filled the room for huge frames

Status: fixed

**Found by** an independent test of the limits on real nodes.

**How it showed.** Three nodes on links of 4 Mbit/s each sent six writes of 4 MiB to a fourth. A write of 200 kB from a healthy node to that one waited for 37 s.
A new copy of a FIFO waited in the same line, so a second crash 15 s after the first lost all 500,000 saved bytes.

**Cause.** The room gave each frame its whole size, first come first served, until the frame was whole. Sixteen slow frames took all of it.
Two more faults lay beside that one. A sender has six places for huge frames on a link, and a copy waited for one of those behind writes that were themselves waiting for room.
And a frame that ended with the chunk that crossed 144 KiB stayed in the line, and was later given room that nothing freed before its lane was used again.

**Fix.** The room has [three parts](room-for-huge-frames.md), and is now in the transport's crate, with no I/O. A sender keeps a seventh place for a copy, a state or a seal.
The write of 200 kB waits 0.1 s, and all 500,000 bytes are read. Beside twenty slow peers on real nodes, writes of 4 MiB waited 1.0 s at most, and eleven links were reset.

**Tests.** `networks::slow_peers_hold_up_no_large_write_of_a_healthy_one` on real nodes, `crates/transport/tests/room.rs` with up to 300 slow peers, and `huge_frames_that_wait_for_room_leave_a_place_for_a_huge_copy`.

**Cost.** No format changes. Under a `budget` of less than 64 MiB the room may hold more than its quarter: 12 MiB at most. When the room is full, a slow peer's link may be reset once, and its frames begin again.
