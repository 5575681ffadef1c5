# What a write costs at half the peak

**Problem.** At `4e7d952f`, `tessel-half.toml` took 22.7 cores, and writes that met a move waited 664 ms at the 99th percentile. A program with no protocol but a sealed write, its receipt, witnesses and
handshakes (the *floor*) carried as many writes on the same machine with 7.3 cores and 0.38 ms.

## The roofline of a write

| | the least | at `23171e5a` |
| --- | --- | --- |
| Packets | 2: the write and its receipt | 3.3, with moves, mirrors, listeners and heartbeats |
| Wake-ups | 2, unless packets arrive together | 1.9 of the loop, and 0.4 of the heartbeat thread |
| System calls | 6: each side sends, waits and receives | about 10 |
| Copies | 4: seal, into the kernel, out of it, open | not counted |
| CPU | 145 µs, which is the floor's | 485 µs |

The counts are from `perf` on 300 nodes with the half's load on each, on ten busy cores, where more packets arrive together than on idle ones. The machine has no counter of cycles.

A node sleeps between any two events and thirty others use its core meanwhile, so it wakes with every cache cold. A function that stores one flag had 0.4% of all samples, which is 0.8 µs a turn.
Only waking and switching have more than about 3%.

## What was changed

- **The heap is in huge pages,** for its first 12 MiB, so that a cold node walks fewer page tables. A heap under 16 MiB is no longer trimmed, since that would split them. [That has been undone](bug-a-small-heap-only-grew.md).
- **The socket's buffer grows with the roster,** so that each member may send 64 KiB unasked. Among 1,000 nodes a write of 8 KiB had needed a round trip for credit.
- **Idle links live longer in a large cluster,** up to two minutes, and eight are released a second. All nodes used to release hundreds at once, every 30 s.
  A run of under two minutes now sees no release at all, so it leaves their cost out. No longer run was made.
- **Healthy peers rest** in the mesh. Each sweep had read all the state of 560 peers, several times a second and for each new link, under the lock that the loop needs to open one.
  **This one is not in the tree,** [because of two seeds](#resting-peers-and-the-simulators-seeds). Every figure below includes it but the first row and the floor, so the tree as it stands has not been measured.

## Measured

On 32 otherwise idle virtual cores, without link-time optimisation, with 10 s of warm-up and 12 s measured. **One run each,** in this order. None broke a promise.
*Withheld* is the core-seconds for which the machine waited for its host. It differs so much that the waits of two rows say little.

| `tessel-half.toml` | withheld | meeting a move, p50 / p99 in ms | all writes, p99 | cores | GiB | packets a second |
| --- | --: | --- | --: | --: | --: | --: |
| Before | 202 | 9.7 / 664 | 303 | 22.7 | 7.5 | 174,000 |
| All four changes | 210 | 0.91 / 12.4 | 10.7 | 20.6 | 9.7 | 162,000 |
| All but the huge pages | 68 | 0.44 / 4.8 | 3.3 | 21.8 | 7.3 | 162,000 |
| All but the larger socket | 5 | 0.35 / 3.5 | 2.4 | 19.1 | 9.7 | 174,000 |
| The floor | 1 | | 0.38 | 7.3 | 0.7 | |

With all four, `tessel-peak.toml` opened in 63 s, completed every move and broke no promise. It does not fit: 30.2 cores, 21.1 GiB and a wait of 16.7 s, where the floor had 17.0 cores and 0.61 ms.

Each change by itself:

- Huge pages save 5 to 12% of the CPU above, and cost 2.4 MiB a node. Side by side on 30 nodes of a busy machine they saved 20%, 6%, -6%, 2% and 2%.
- The larger socket saves 7% of the packets. No gain in the wait or the CPU was shown.
- Resting peers and the life of links were not measured apart. In two profiles with about 250 peers a node, the sweep fell from 27% of the heartbeat thread to 9%.

## Tried and left

- **Code in huge pages,** by aligning the binary's segments. The kernel mapped it so only in some runs, no gain was shown, and it weakens address randomisation.
- **A wrong guess:** that huge pages would end the cold misses. The function that stores one flag has the same share with them.

## What is left

The CPU is 2.6 to 2.8 times the floor's. On 500 nodes at two fifths of the load: the kernel's sending and waking 13%, the core 15%, the heartbeat thread 17% (20 wake-ups a second on each node), waiting 12%, and handshakes 4%, at 1.1 ms a pair.
For 20,000 frames with a write, 70 overloaded nodes sent 7,700 for mirrors, 5,900 for the listener, 1,800 pings and their answers, and 4,800 bare acknowledgements.
The core still ticks four times a second, and looks at every stream once a second.

## Resting peers and the simulator's seeds

Fewer sweeps change the timing of every random run. With resting peers at any size, 885 scenarios, 2,000 seeds and 2,000 seeds of the mesh passed. Of 5,000 sieges on TCP, from seed 23000000000, three failed with them and five without.
But one of the three is among the tests' fixed seeds. In it a filter gives way to a wrong MTU, a few frames cross between the two, and the trial begins anew, so the error comes 0.13 s late. That is seed 23000000202, and it is not mended.
The trial begins anew so that a short fault which follows a healing loses no stream, and for those two seconds the node cannot tell the two cases apart.

One of the first 10,000 seeds fails too, 3621, on promise 1. Under four standing cuts, two of them one-way, a reader gets `CutOff` and closes, while its saved bytes are on two nodes that it has given up.
Whether the mesh, the core or the checker is at fault was not settled.

So the commit "Let the mesh's healthy peers rest" is taken out by the next one. Both seeds failed on that change when it was tested.
