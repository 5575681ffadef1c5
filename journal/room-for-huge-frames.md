# The room for huge frames

A node cannot hold the largest write of every peer at once, and the core can decline a write only when it is whole. So a huge frame waits for room, and [slow peers kept all of it](bug-slow-peers-filled-the-room-for-huge-frames.md).

With more slow peers than the room has places, a bounded memory leaves two choices: a quick peer waits for a slow one, or a slow one loses what it has sent. The design has to choose the second, seldom, and still let every slow frame finish.

## Options

Only the last was built. The others fell to a count on paper, with the default room of sixteen frames of 4 MiB.

| option | why not |
| --- | --- |
| A share for each peer, and a part for peers that hold none | It cures three slow peers, and fails again at sixteen. |
| One frame for each peer outside the room | The memory grows by 4 MiB for each peer, which is what the room is there to prevent. |
| Room as the bytes arrive | Slow peers fill it with halves of frames a little later, and the one frame that must be able to finish may be theirs. It also changes the protocol. |
| A part for frames whose first 144 KiB say that they will be whole within a second | For 4 MiB those must come within 36 ms. One lost packet or a busy loop would put a healthy peer behind the slow ones for a minute. |
| Preempt whichever frame has stayed too long | A slow peer beside a busy quick one would never finish a frame. |
| Three parts, with preemption in one | Chosen. |

## The design

- The *common* half is never preempted, so the slowest frame finishes.
- A quarter is for *urgent* frames. The receiver reads that from a frame's first 64 bytes, so it works with senders of the release before. A new kind of chunk would have needed a new protocol.
- The *express* quarter goes to the quickest frame first. The estimate only orders frames and compares them, so a wrong one costs a wait in proportion to itself, and never a wait for a slow peer.
- Preemption resets the link, which was already the way to take room from a suspected peer. To restart a single frame would need an answer from the slow peer, which is the very wait to avoid.
- A reset drops all of a link's frames, so a peer with room elsewhere takes none in the express part. One that has been preempted comes back there only with a quicker frame.
- A frame's stay is counted in inspections, so a stall of the receiver preempts nobody.

## Numbers

In the model of `crates/transport/tests/room.rs`, beside 3, 30 or 300 peers at 4 Mbit/s, each frame of a peer at 1 Gbit/s takes under 1.5 s. Twenty slow peers all finish beside a busy quick one, and none is reset twice. Peers of one speed reset nobody.
