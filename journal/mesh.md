# The mesh

Date: 2027-01-04. Commits: `69a6303`, `4e43b05`; entry in `9976bb6`. Numbers: `cargo xtask mesh`, and `cargo xtask mesh-scale --nodes 2000 --peers 500`.

[docs/mesh.md](../docs/mesh.md) says how it works. This says why, and what was wrong on the way.

## The problem

Heartbeats between every pair of nodes cost over 500,000 datagrams a second at 2,000 nodes, and a cut between two nodes lost their streams although a third
reached both. The core was to lose its countdowns, so something below it had to say, on both sides and within 5 s, that a node is lost, and never say so of a slow one.

## Chosen by reasoning, and not measured

- **One state machine behind a lock,** and not one for each thread. Two would have had to agree on sessions through a queue. No frame takes the lock.
- **One epoch for each pair, which both sides raise to the highest they hear.** A session number for each side would make every loss answer itself with another. With
  one number, two nodes that give up together agree, and the same probe that tells a loss tells a reset, so nobody redials only to bring bad news.
- **The mesh decides which connection is the link.** Crossing dials, races between routes and the clock for stuck frames are then checked by the simulator.
- **A stalled link stays open until another route has passed a test.** Closing first is simpler, but on a lossy path it trades one unlucky packet for a handshake of a dozen.
- **The probe of full size goes over TCP.** A large datagram would say nothing of a firewall on TCP alone.
- **Ages as runs over a roster sorted by zone.** A byte for each node does not fit a datagram beyond about 1,000 nodes.

## What the random runs found

`cargo xtask mesh` runs the meshes without a core. Of its first 4,000 seeds 61 failed.

| found | cure |
| --- | --- |
| In a cluster of three, a draining node was no relay, so a cut lost the pair. | It is the relay of last resort. |
| A was cut off, then B. When A's cut healed, its witness told it of a time when B was in touch with the witness only, and A's deadline started again. | A proof counts only if each hop was working at that time. |
| A peer that woke answered the probes in its socket, and so put off the verdict of a new session. | Nothing from before a loss counts after it. |
| A node that left the roster before any evidence could come was lost after half a second. | Leaving the roster proves no silence. |
| At 5% loss and 200 ms, a lone dial could take longer than the deadline. | Tests race it, and one that passes sets its clock back, once. |
| A link that opened and at once stalled on a large frame started a new deadline. | It inherits the dial's clock. |

Two failures were the harness's: its stand-in for a core released peers in the middle of handshakes, which no core does, and it did not know that a paused node's
socket can bridge two cuts. On real daemons, a node that had just started gave a peer that died before it a whole new deadline. Witnesses now tell it of the dead.

## The collapse

The first version rationed only the probes through third nodes, at 40 rounds a second, and the simulator's figures were good. The simulator does not charge for
datagrams. When 2,000 real daemons opened all their streams at once, every dial looked stuck and was probed, each round cost two key agreements, the heartbeat
threads took 88% of the machine, evidence went stale, and every pair began to check itself. It reached 2.1 million datagrams a second and never ended.

Four hundred daemons with 20,000 pipelines on four cores show the same:

| | datagrams a second while opening | opening |
| --- | --: | --- |
| rounds rationed, direct probes not | 275,000 | not in 100 s |
| every kind rationed; witnesses from four rows only | 14,000 | 118 s |
| and sweeps every 200 ms, not 50, while the main loop lags | 15,000 | 74 s |

Two hundred daemons on a single core (tessel-tenth.toml) still lost some 6,000 peers a minute with the rations alone. The likely cause was the last call of 350 ms for a
new peer whose evidence was stale. Now a node that has lagged for a second probes at a quarter of the rate and waits 2 s for an answer. With that and the cheaper sweeps, one run lost
no peer in its first six minutes, though the heartbeat threads still took 47% of the core while it opened.

Each row of the table is one run on a busy machine, and the core and the links changed between them too. The lesson is that anything which slowness can set off needs a bound that does not grow with the number of peers.

## At scale

`cargo xtask mesh-scale --nodes 2000 --peers 500` and `--nodes 10000 --peers 200`. One zone of three loses power, and the roster drops it 10 s later.

| | 2,000 nodes | 10,000 nodes |
| --- | --: | --: |
| datagrams a second when calm | 32,277 | 159,590 |
| from the median node, and from the busiest witness | 6 and 504 | 6 and 1,105 |
| oldest evidence when calm | 1.23 s | 1.25 s |
| the zone's nodes are lost after | 3.40 to 4.43 s | 3.38 to 4.44 s |
| most probes and dials that a survivor sent in a second, beyond two for each peer that it lost | 21 | 101 |
| probing ends after | 12 s | 12 s |
| survivors that were suspected | 0 | 0 |

A witness's own work is counted apart, because it grows with √N and not with peers: a survivor that takes a dead witness's place sends up to 459 a second at 2,000 nodes, and
1,420 at 10,000. These runs watch peers and open no links, so they leave out TCP's retransmissions.

## The last five seeds

Of 140,000 fresh seeds of `cargo xtask mesh`, five failed, all under overlapping faults. They were traced on 2027-01-05, and are now among the seeds that the tests run.

| seeds | cause | cure |
| --- | --- | --- |
| 2061319 | Word of an old loss came 5 s after the healing, and ended a new watch. A silent peer was told only directly, and that one was in reach only of a relay. | Every third notice goes through a relay. |
| 3035292 | A new watch had no fresh evidence. The three rounds of its last call tried three of six relays, and missed the one that worked. | Each of those rounds tries four. |
| 2086939, 3029413, 3039278 | Losses that came after more than 5 s. The roster changed during a partition, and a new witness from beyond it inherited the hop of the old ones. After the healing its proofs of a dead node counted. | Only a witness whose own evidence is fresh inherits a hop. |
