# A path that passes only heartbeats goes unnoticed while it is idle

Status: open

**How it shows.** A firewall drops TCP, or a wrong MTU drops large packets, between two nodes that have no third to go through. An idle stream between them is told nothing.
The error comes 5 s after the first byte that cannot cross, and not 5 s after the fault. Nothing is lost. The guarantees used to call this limit E.

**Cause.** Heartbeats are small datagrams, and a link is tested only while it has something to send.

It shows also where only small frames flow across a wrong MTU. A queue that moves on to another node then starts the clock anew: with a reader that kept moving, the error came after 9.4 s.

[Lifelines](bug-blocked-udp-and-slowness-lose-streams.md) have added a case. A node without UDP and one without TCP used to lose each other in time, and now hear each other through a third.
They stay, because without them streams were lost. The random runs of the meshes hold such a pair to the deadline as before, and about 6 in 10,000 meet this, which `cargo xtask mesh` lists as known.
To test the links only of a node that lives on lifelines would not be in time either, since it learns that 1.5 s after its UDP has stopped.

**What was tried.** No cure was built. Three were weighed.

- A packet of full size over every link each second. At 2,000 nodes with 400,000 streams that is some 600,000 packets and 900 MB a second, where all liveness now takes 32,000 datagrams.
- One such packet a second for each node, to its peers in turn, and to all of them once one is stuck. That is 2,000 packets a second, but two more wakings of a main loop each, at over 50 µs,
  and the idle cluster is already at its two cores. It finds a fault of a whole node in time, but not one that cuts few of a node's links.
- [Knocks](../docs/mesh.md#knocks) of full size in place of heartbeats. A full queue can drop all of those for seconds ([measured](bug-congestion-hides-a-filter.md)), so idle streams that now outlast a flood would be lost to it.

The second is the one to build. To be in time, its clock must run from the last packet that passed, and not from the first that did not.

**Test.** `an_idle_path_that_passes_only_heartbeats_goes_unnoticed` in `crates/sim/tests/scenarios/known.rs`, and `mesh_links::a_node_without_udp_and_one_without_tcp_lose_each_other_while_idle`. Both are asserted to fail.
