# One budget for all that a node sends

Date: 2027-01-08. Numbers: `cargo xtask transport`, seed 1, one run each. They are simulated, so they say how the rules behave and nothing about CPU.

[docs/transport.md](../docs/transport.md) describes the result.

## The problem

With no fault at all, the peak flooded its network and living nodes were given up. Tens of thousands of links each had one packet to send, so no link's window could bound the sum.
An earlier transport of datagrams (`eca71a05`) gave a node one *rate*, cut by losses. Behind a network of 40,000 packets a second it still lost 35 to 43% of its packets, and streams with them.

## Chosen by reasoning

- **A window, not a rate.** A rate goes on sending until it hears of a loss, and in a collapse it hears late. A window stops by itself. The earlier design had ruled a window out because a dead peer would hold its places.
  So there are four windows, by what is known of the peer, and one channel may take only four fifths of one.
- **Delay first.** A queue shows long before it overflows. That works only if a starved receiver does not look like a queue, so each packet says how long the one that it answers was held, by the kernel's timestamp.
- **Bulk stays on the channel.** The earlier design handed it over to TCP, where no budget could reach it.
- **Kept from that design:** a receipt that is not acknowledged, and a node's channels going by each other's findings. Bytes that would be acknowledged no longer ride on acknowledgements for nothing, since two nodes could keep that up outside any budget.

Neither the rate nor the handover was built again for this comparison.

## What each change gained

Each row adds to those above it. `full-twice` is 300 nodes that offer about twice what one queue of 4,000 packets passes at 40,000 a second. `shallow-twice` has a queue of 200, and `2000-nodes` the deep one.
`lossy-noisy` has no queue, but 5% loss and 5 ms of jitter. In all of them every node begins by dialling all its peers at once.

| | `full-twice`: writes/s; queue, ms | dropped: `shallow-twice` | `2000-nodes` | `one-uplink` | `lossy-noisy`: p99, ms |
| --- | --- | --: | --: | --: | --: |
| 1. Windows cut by delay, by loss beside a queue, and by an average loss of 15% | 24,316; 80 | 23% | 39% | 61% | 65,725 |
| 2. Lost hellos count. Overtaken packets do not. A leaky bucket in place of the average. Pauses of up to 1 s | 25,269; 79 | 12% | 16% | 58% | 79 |
| 3. A window for dials, timeouts for each window, and a new path borrows the queue that others see | 24,632; 63 | 10% | 20% | 32% | not run |
| 4. Heavy loss cuts to a quarter, and timeouts fill the bucket | 21,459; 51 | 7.1% | 8.8% | 22% | 3,278 |
| 5. Nodes start at an eighth of their resting windows. Twice the margin for jitter, and a larger bucket | 32,440; 15 | 7.9% | 13% | 38% | 79 |
| 6. Repeats go first, and a first review no longer undoes the low start | 32,813; 15 | 4.0% | 5.8% | 20% | 80 |
| 7. Quick growth only while no queue shows at all | 33,066; 15 | 3.4% | 5.9% | 21% | 79 |

Under real meshes, 90 nodes that all dialled each other behind one queue still had 912 resets and losses at that point. The simulation without meshes could not show why, since it accepts every hello.
When two dials cross, one hello is refused, and it was repeated until the other node's own turn came. Hellos also timed out before the queue had let them through. Answering a refused hello with one's own,
a timeout that follows the latest round trip, and a quarter of the window for dials took that to none. The three were not measured apart.

## Where it stands

With all of that, 26 of the networks had been used for tuning. The last three rows were added afterwards. Every write between living nodes finished in each.

| network | writes/s | dropped | queue, ms | longest silence of heartbeats, s |
| --- | --: | --: | --: | --: |
| `full`: two thirds of the capacity, and two storms | 15,035 | 0.1% | 12 | 1.0 |
| `full-twice` | 31,766 | 0.0% | 16 | 0.5 |
| `shallow-twice` | 28,445 | 3.0% | 4 | 1.5 |
| `2000-nodes`, with 20 packets a second for each | 40,113 | **5.5%** | 41 | **5.4** |
| `one-uplink` | 13,603 | **12%** | 195 | 2.2 |
| `machines`: 1,000 nodes behind 20 queues | 80,147 | 0.7% | 18 | 1.6 |
| `full-starved` | 26,789 | 0.0% | 9 | 0.5 |
| `full-long-lossy` | 25,975 | 0.0% | 20 | 1.5 |

At two packets a write the one queue would pass 20,000 writes a second. It passes more because writes that wait share packets.
In `one-uplink` the 99th percentile of healthy pairs is 7.6 s, since their first dials wait behind the others. In `2000-nodes` the silence is longer than the mesh's deadline.
One stream gets 115 MB/s of a gigabit, 107 at 5% loss, and 22 of 25 MB/s across 80 ms. 500 senders overflow no socket.

Under the cores, the same 5,000 fresh seeds of each kind (from 41,000,000 within it) failed this often. With counts so small, that shows no difference.

| | plain | vigils | strained | sieges |
| --- | --: | --: | --: | --: |
| TCP | 0 | 0 | 2 | 6 |
| channels | 0 | 0 | 0 | 6 |

Before the last changes to the mesh and the transport, 22 of 10,000 sieges had failed on channels, where 7 to 9 did on TCP. Most were errors that came late when a cut met a pause or a starved node.

## Wrong guesses

- **That the shortest round trip is a path's length.** Nodes that start together fill the queue before any has measured anything, and then hold it there: row 1 stands at 80 ms with a target of 20. The slowest writes waited 32 s, probably at the few nodes that had seen the queue empty and so yielded to the rest.
- **That priorities could be deadlines,** with bulk counted as if it had come a second later. Once the line is seconds long that is no priority at all, and a repeat at its end tells of the loss too late.
- **That a hello is as good as TCP's handshake.** It proves only one direction. Under a one-way cut its receiver opened a dead channel, and refused every detour. A dial after a break therefore sends padding there and back first, and a channel that has never been heard from gives way to a detour.
- **That it should give way to any TCP dial, and that an unanswered hello should start one.** A peer that is only starved then has its link reset. TCP is tried once the mesh looks for other routes.
- **That a channel which replaces a stuck link has no stall to report.** Its frames then waited behind a wrong MTU for ever.
- **That losses and a wait for the budget mean a full network.** A wrong MTU makes both, and the mesh then held back its search for a relay. It is now told only when a queue shows too.
- **That nothing is lost without a connection.** A killed daemon's peers heard nothing, and its crash took as long to notice as a loss of power. Two scenarios failed on that. A second process now sends goodbyes that were sealed in advance.

