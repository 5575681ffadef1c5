# Sealed datagrams against TCP

Date: 2027-01-05. Commits: `9f572b2`, `24f28ca`; entry in `f703bf6`. Numbers: `driftline bench`, on the workloads that the tables name.

[docs/mesh.md](../docs/mesh.md#channels) says how channels work. TCP stays the default. [A later entry](datagrams-by-default.md) tries the other.

## The problem

The peak needed over 31 cores. A bare prototype had carried its writes on 23.5 cores over TCP and on 20.5 over datagrams, and each move meets new peers, whose TLS handshake is in the way of a write.

## Chosen by reasoning

- **A channel is the start of its link's one stream,** and not a second way beside TCP. Frames so keep their order with no rule across carriers, and a connection takes over without a reset.
- **A small reply is not acknowledged.** TCP's acknowledgements stay in the kernel, but a channel's wake a process, which costs more than the rest of a write. A test holds a write and its receipt to two packets.
- **Timers ride on the poll's timeout,** and may ring 16 ms late. Nearly all are called off, and an alarm that has been set rings all the same.
- **Keys from the roster, endorsed by certificates.** Without the endorsement, the arbiter's key would have been enough to start a program. It costs each side two signature checks for each new link.
  Noise KK would give secrecy after a node's memory is read, but needs a round trip.
- **What a channel does not know of its path, it takes from its node's other channels.** Most pairs exchange too little to measure anything.

## Measured

All on four pinned cores of a machine at a load of 100 to 300, without LTO, and **one run each**. The small differences mean nothing. `DRIFTLINE_TRANSPORT` chose the transport for `driftline bench`.

| | TCP | datagrams |
| --- | --- | --- |
| A tenth of the peak's streams and writes on 500 nodes: opening | 34.3 s | 17.8 s |
| cores; GiB | 2.7; 2.76 | 2.6; 2.74 |
| packets a second, beyond the 8,000 heartbeats | 43,000 | 29,200 |
| p99 of writes that meet a move | 2.7 ms | 9.1 ms, beside a simulator on the same cores |
| The same on 660 nodes, which overloads the cores: violations | 218 | 85,041, and after the change below 14,780 |
| `bulk.toml`: CPU seconds for a GB, without moves and with | 5.2, 4.5 | 5.1, 4.6 |
| `lossy-links.toml`: p99 of all writes | 993 ms | 608 ms |
| `narrow-links.toml`: p99 of all writes | 17.5 s | 10.1 s |

The TCP runs of the last two rows broke a promise, through a defect that [links-under-the-mesh.md](links-under-the-mesh.md) describes.

So streams open in half the time, and poor links do better. But the steady cost is the same, where the prototype had promised an eighth less, and overload is worse. That decided it.

## What went wrong

- **A channel's acknowledgements need the peer's main loop.** Under overload every link then looks stalled, and each stall wakes the heartbeat thread, probes and dials. Most of the peers that were lost had no evidence
  for over 4 s, so it was the heartbeats that starved. Channels now wait as long as their node's acknowledgements are taking, and neither probe nor dial while either main loop has lately lagged. That was not enough.
- **A large backlog was first taken for bulk.** On a narrow link that set off sixteen handshakes at once, and two runs of three lost streams. Now only what a channel has really carried counts, and its window
  may be less than a packet. Three runs of three then lost nothing.

## Still open

- The loss of streams under overload, above.
- Of 20,000 seeds from 3,000,000,000 six failed, and of 20,000 vigils from 4,000,000,000 seven, before the last change to the timers. Six were moves refused as silent. Three of the four that were looked at lose a tenth
  of all datagrams, which for a channel is twice what is promised. None was traced to its cause, and none showed a wrong byte.
- The wake-ups and system calls of a write were not counted, only its packets. Nothing was measured on real machines.
