# What one more stream and one more node cost

**Problem.** The design claims that an idle stream is cheap and that no node's work grows with the cluster. Neither had a command that measured it.

## An idle stream

`cargo bench -p driftline --bench idle` opens 1,000 and then 16,000 streams between two daemons, and divides the growth of their memory. An idle pipe took
**3,511 bytes**, against a target of 1,024. A sample of the live allocations, with their backtraces, showed where:

| bytes | what |
| --: | --- |
| 880 | room in three empty queues of `Replication`, left over from when the pipe had a mirror while it was being placed |
| 544 | the `Holder`, of which `Replication` is 224 |
| 2 × 296 | the two `Reference`s |
| 336 | the ledger's seats, with room for three |
| 170 | the ledger's `Rare`, also left over |
| about 1,000 | the tables that index all these, the clients' descriptors, and the allocator's headers |

Freeing the first row gave 2,642 bytes. The holder, the references and two seats alone are 1,360, so the target needs a second, packed form for streams
that are idle, with a conversion on every first use. That was not built.

## The busiest of 10,000 nodes

`cargo xtask crowd` runs the real cores in the simulator with the same load on each node, and all connections to one listener. [The figures](the-figures-up-to-c7121f03.md#ten-thousand-nodes-simulated)
show that the mean node's messages do not grow. The busiest node's do: 56, 126 and 347 frames a second at 200, 2,000 and 10,000 nodes. That fits the listener's 32 desks sharing
50, 500 and 2,500 connections a second, though the busiest node was not shown to be a desk.

The simulator's rules of state keep a set of nodes in 128 bits, so a crowd is held only to the rules of effects and to the history's checker.

## A node's cost at 200 and at 2,000

With the peak's 200 streams a node, a node has 196 peers among 200 and about 600 among 2,000, so comparing those would measure peers and not size. Ten separate islands of 200
would keep the peers equal, but would hide any cost of reaching across the cluster. So `workloads/scaling/` places streams anywhere, and gives each node so few that even 200 nodes leave room.
Moves add peers: a trial gave 58 and 68 a node. That trial ran on a machine that other work starved, and broke a promise, so it gave no figures.
