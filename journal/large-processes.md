# Large states, large seals and many sockets

Date: 2027-01-05. Commits: `9f207a6`, `d072386`; entry in `28a34d4`. Numbers: `driftline bench`, on the workloads that it names.

The final figures are in [docs/performance.md](../docs/performance.md).

**Problem.** A state was one frame, which the node's only thread saved, hashed, encoded, decoded and freed whole. With `workloads/large-states.toml` cut to 12 s, small writes
waited 239 ms at the 99th percentile, and the state filled its target's budget, so that 48 moves of 606 were refused. A client's state could not exceed half the budget at all.

## States

| option | |
| --- | --- |
| Pieces in the core, under credit | Needs offsets, a window and a resumption after a reset, all in the core, and encrypts on the node's thread. Not built. |
| One frame, handled on threads | Both nodes still hold all of it. Not built. |
| **The tunnel that stages use** | Chosen. The sockets' buffers are the credit, and TLS is on the tunnels' thread. The core is unchanged. |

So one mechanism does serve both. A tunnel could not take a detour, which a frame can; it now goes through the relay that the link uses, and stages gain that too.
A tunnel is not resumed: if it breaks, or is silent for 4 s, the move is refused whole. A state of up to 1 MiB still goes in its frame. That threshold is a guess from the cost
of a handshake, and no other was measured.

## Seals

A seal cannot be streamed past the core, since both cores must hold its bytes: they are the two copies. It already crossed its link in chunks. What stalled the node was encoding
a sixteenth of it at a time, and decoding it whole. Slices of the received buffer would save the copy, but one slow socket would then pin all of it, unknown to the budget. So parts
are now small, and a frame that is larger than any write is decoded on a thread. With 100 MiB in the seal, one run each of 6 s on three busy cores, small writes went
from 51 to 1.8 ms at the 99th percentile.

The first workload for this let the server read slowly, and showed no gain. Its stalls came also between moves, and none while a seal was on its way. The server now reads nothing.

## Many sockets: missed

A server with 3,000 sockets is frozen for 50 to 57 ms, and writes that meet its move wait about 70 ms, where 20 are wanted. A profile on a loaded machine
(`perf record --call-graph dwarf`, 12 nodes) gave 197 ms of CPU a move over all nodes, 36 of them for encoding, since the seal was walked once for each part. That is halved,
and the source no longer copies the seal. The wait hardly changed: one run before gave 75 ms.

What is left is flat. Of 217 ms in a second profile:

| | ms |
| --- | --: |
| The source's checks, pausing and sealing, which pass over all 6,000 references several times | 29 |
| Encoding and decoding, of all frames | 27 |
| Committing on the source | 11 |
| Installing and thawing on the target | 19 |
| The messages of attaching again, at inboxes and references | 35 |
| System calls | 23 |

Every step takes time for each socket, and they follow one another. To reach 20 ms, the idle sockets would have to be copied before the freeze and only the changed ones
in it. That was not built.
