# Channels in the daemon: their socket, their keys, and when TCP is tried

Date: 2027-01-08. Numbers: `driftline bench`, with `b43c8858` (TCP) against `8260f4e8` (channels), both without link-time optimisation.

[one-budget-for-a-node.md](one-budget-for-a-node.md) is about the transport itself. This is about what joins it to real sockets.

## The problem

Behind a network of 40,000 packets a second, 300 nodes on TCP had two thirds of their packets dropped, and gave no report in 200 s. The dials were part of the flood: each took about ten packets, outside any bound.

## Keys

These were chosen by reasoning. Only the last was built.

| option | round trips before a write | why not |
| --- | --: | --- |
| Keys derived from the two static keys, as at `eca71a05` | 1 at first contact, then 0 | No forward secrecy within a run, and a construction of our own. |
| TLS 1.3 through the interface that `rustls` has for QUIC | 2 | Its flights need their own reassembly and repeats. |
| Noise NNpsk0, with the static secret as its key | 1 | Whoever has one node's key could pass for any other node towards it. |
| Noise IK from `snow`, with certificates that endorse the static keys | 1 | Chosen. It costs each side four Diffie-Hellmans and two checks of signatures. |

A link is reset after 256 GiB in place of changing its key in flight, since a reset loses nothing and needs no further protocol.

## The socket

- **The heartbeats' port, with a second socket.** A filter of three instructions sorts by the first bit. Existing firewalls so keep working, and no heartbeat waits behind data.
- **`quinn-udp`** gives batched receives, segmentation offload both ways and the kernel's timestamps. It has no `sendmmsg`, so packets for different peers take a call each.
- **ICMP is ignored.** The library does not return the datagram that an error quotes, so anyone could have reset a link blindly. Sealed goodbyes do that job.
- **Timers ride on the poll's timeout,** since nearly all are called off.

## What went wrong

- **A hello proves only one direction.** Under a one-way cut it opens its receiver's side, and would win every redial against the detour. A dial after a link's end therefore first needs a padded test echoed.
  A caller that comes by a relay also ends a channel that was welcomed and never heard from. The first draft let any TCP caller do so, and in the simulator that reset the links of starved diallers.
- **The first draft tried TCP once a hello had been unanswered for 300 ms,** under a rate limit of its own. In the simulator starved nodes then dialled TCP. It now waits until the mesh looks for another route, and the limiter is gone.
- **A welcome first folded the hello's wait into its time of sending.** The transport then took a starved peer for lost hellos. The two are now told apart.

## Measured

On a quiet machine of 32 cores, three runs of each in turn.

| | TCP | channels |
| --- | --- | --- |
| `pipelines.toml`: p99 of writes that meet a move, ms | 2.15, 1.96, 2.02 | **2.51, 2.48, 2.38** |
| p50 of all writes, ms | 0.245, 0.226, 0.237 | 0.258, 0.258, 0.250 |
| cores | 6.60, 6.23, 6.45 | 6.92, 6.93, 6.74 |
| opening, s | 3.8, 2.1, 2.3 | 3.6, 3.1, 3.1 |
| One pipe, one write of 64 KiB at a time, MB/s: MTU 65,536 | 180, 195, 187 | 176, 196, 185 |
| MTU 9,000 | 183, 199, 212 | 179, 200, 170 |
| MTU 1,500 | 183, 190, 209 | **142, 176, 158** |

So on a calm network channels are slower: the wait by a fifth, with 7% more CPU, and one stream by a sixth at an MTU of 1,500. The guess had been that they would be no worse.

A write of 4 MiB and a move on links of 1 Mbit/s take the same time on both, 118 and 120 s in one run each. With 24 nodes that all send to each other through 10,000 packets a second, 1.7% of packets were dropped and nothing was lost.

### Poor links

The workloads of `workloads/faults`, one run of each, all six at once on six shared cores. The channels are those of about `538c88c8`. None broke a promise or refused a move.

| | p99 of all writes, ms: TCP | channels | MB/s in all: TCP | channels |
| --- | --: | --: | --: | --: |
| `lossy-links.toml` | 263 | 92 | 12.3 | **6.2** |
| `long-links.toml` | 1,408 | **1,725** | 1.75 | 1.66 |
| `narrow-links.toml` | 7,680 | **16,117** | 0.027 | 0.027 |

An earlier round failed: channels lost streams in all three, with 283, 584 and 638 errors without a cause, and one reader got `CutOff` in place of saved bytes. TCP had 60 such errors on the long links.
The same cores then also ran 300 other nodes, and the thread that is the lab's wire had no priority yet, so it may have starved. [A starved wire gives the same figures](losses-on-full-and-poor-networks.md).

### Behind the full network

Three runs, on a machine that was overloaded by other work.

| packets dropped | opening, s | writes failed, of about 175,000 | errors without a cause |
| --: | --: | --: | --: |
| 0% | 38 | 152 | 18 |
| 0% | 41 | 1,177 | 144 |
| 1% | 42 | 78 | 18 |

The flood is gone, but all three runs fail. In the two whose logs were kept no node was given up, and every failed write was to a pipe with 16 readers.
Frames waited for the budget for longer than the core gives a silent standby, so it held elections with no fault, and a writer was parted from its stream.

With no election against a node that is only congested (`2ae3f899`), two runs of three held, with 1 to 2% dropped and no write failed. The third failed: 204 writes, 11 moves, and promises 1, 5 and 6.
In it the bench had seen no overloaded node, so it stopped 15 s after the load, while writes were still being saved. One that held had been seen as overloaded, and had needed 22 s. No node logged a warning.
[Later runs](losses-on-full-and-poor-networks.md) all needed over 15 s.

## Still open

- The bench does not count waiting for the budget as overload.
- Why a needless election can end in an error at all.
- A certificate chain too long for one datagram of the route leaves its node on TCP. Those that `driftline certs` issues fit in 1,024 bytes.

At `e0b585d8`, three runs each in turn with `b43c8858` gave a p99 of 2.49, 2.30 and 2.03 ms for writes that meet a move, against 2.55, 2.02 and 1.75. Earlier, `3cc41742` had 2.26 against 1.92 for `ea31892`.
