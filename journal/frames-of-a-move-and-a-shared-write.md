# The frames of a move, and of a write to a shared pipe

**Problem.** At the peak a wake-up costs 36 µs, so packets are what fills the cores. A move froze its process for 3.5 round trips where the protocol needs 1.5, and a write to a pipe with 16 readers took 15 packets.

**Where the time is not.** `perf` of 20 nodes at the peak's load for each node, in the optimized test profile, gave the core's own functions 12.6% of the samples, and no single one over 0.5%.
The allocator had about 5%, for all crates together. So the core's code was left alone, and its frames were counted instead. `costs::` in the simulator's scenarios holds those counts, so a change that adds a frame fails a test.

| change | its own gain |
| --- | --- |
| **The state goes once.** An early seal went through the function that repeats a phase's messages, which sent the state again. Two copies of 64 KiB passed both the receiver's allowance and the first window. | Half of a move's bytes. With `--delay 10ms` on 12 nodes, the median freeze fell from 55 to 38 ms (2.8 to 1.9 round trips), and a whole move from 78 to 65 ms (3.9 to 3.2). One run of 80 moves each, on a busy machine. |
| **A reader that has emptied the queue asks only for a wake.** Its claim was turned down, after a feed to the standby. A read with a timeout still claims, since it may not say that nothing came without having asked. | One frame of a shared write's 14. If bytes have come between the two reads, that read takes a round trip more. |
| **A confirmation from another node waits for the next feed,** or for a tick. That reader confirms again after a failover. One on the holder's node is fed at once, since it would die with the holder and leave its bytes in doubt. | Two frames, on a pipe that is written more than four times a second. If the holder and that reader both die within 250 ms of a read, the other readers are told that its bytes are in doubt, as they were before within half a round trip. |
| **The target tells the floor as it settles,** in the packet that says so. The source used to ask on its next sweep. | Two packets for each move that takes an inbox along. |

A shared write now takes 12 frames, of which the confirmation and the next request share a packet, where it took 15. It still reaches its reader after three round trips, against a target of 2.5.

## Not built

| idea | gain | why not |
| --- | --- | --- |
| Wake a reader on the holder's node first | 4 packets and 1.5 round trips | Readers would no longer take turns, as a kernel pipe's do. A quick one there would get every byte. |
| The standby sends the grant | 2.5 round trips | A standby would speak for its holder, on another link than the holder's other answers. The models of the failover assume one speaker. |
| Feed a write together with its grant | 3 packets | The writer would wait for a reader's claim. |
| Park a claim at the holder | 1 round trip | Later bytes could go to a node that has died since. |
