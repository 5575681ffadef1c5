# A node with many peers heard of its losses late

Status: partly fixed

**Found by** a study that gave the mesh's random runs a node with 40 peers. They had had six pairs at most, and the code changes at seven peers in trouble.

**How it showed.** Losses came after more than 5 s, on an idle network.

**Cause.** If the budget had put a peer's first probe off, the verdict waited until a second after that probe. That is meant for a node behind a queue, whose silence says little.

**Fix.** Only a node whose answers are late waits so. Such runs are now a family of their own: `cargo xtask mesh --from 1000000000`. Of its first 200 seeds three failed before, and one does now.
In that one a partition begins before a one-way cut has healed, and the peer counts as heard between the two. Ten of the first 10,000 ordinary seeds have late losses too, the same ten before and after.

**Test.** `a_node_with_many_peers_loses_them_in_time`, which fails with this change alone taken out.

**Cost.** A healthy node may give up a peer that no witness has heard for `give-up` less than a second after first asking it.
