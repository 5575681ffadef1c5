# Under a long `give-up`, a name lapses before its streams

Status: open

**Found by** a review of the defaults. A node that is cut off for over 10 s keeps its streams, but its lease ends, and another process may take the name of its FIFO or listener.

**Cause.** The lease is fixed, whatever the mesh knows.

**Designs considered.** None is built.

| option | what stands in the way |
| --- | --- |
| Lengthen the lease by the node's `give-up`, which its entry in the roster has | A daemon's crash is proven at once, but the arbiter never hears of the proof. A service would then have no leader for up to ten minutes, and the checker of names would rightly fail it. |
| Keep only the names past the lease | The same, and a node that returns takes all its names for dropped, so one that it had closed meanwhile would stay bound. |
| The first, and a node that has proof of a death ends that lease | This seems right. It needs a new command, which members of protocol 50 must never be given, and the same in the simulator's arbiter. |

**Test.** `ledger::tests::a_node_keeps_its_names_for_as_long_as_its_streams` is expected to fail.
