# A path that passes only heartbeats went unnoticed while it was idle

Status: partly fixed

**How it showed.** A firewall dropped TCP, or a wrong MTU dropped large packets, between two nodes that had no third to go through. An idle stream between them was told nothing, and a busy one
5 s after the first byte that could not cross. So were a node without UDP and one without TCP, which hear each other through a third. The guarantees used to call this limit E.

**Cause.** Heartbeats are small datagrams, and a link was tested only while it had something to send.

**Fix.** [Routine knocks](../docs/mesh.md#knocks) of full size, with a deadline that runs from the last that passed (`crates/mesh/src/passage.rs`). Each node tests only three hubs (`hubs.rs`).
That is enough because a cut with no way round is never small: every third node is out of reach of one of the two, and so are two of the three hubs for one of them.

These were weighed and not built:

- Padding on every link. At 2,000 nodes with 400,000 streams that is some 600,000 packets a second, and small frames would wait behind it in a full queue.
- One peer a second, in turn. That misses a cut which only a few of a node's links cross.

At first a trial began whenever the last proof was old, so peers that only waited for their ration were tried too. Now it takes a routine knock that has failed.
A reader that moved within 1.2 s of a wrong MTU then still started the deadline anew, on its target. So a link that small packets alone have opened counts as last tested 1.1 s ago.
To give it only the 2 s of a trial lost streams in 1 of 1,000 harsh runs, since a failover needs longer.
On real nodes the 25 ms for which a busy heartbeat thread lets datagrams gather passed for a queue, and put errors off by up to 3.6 s. Answers now say how long they may have lain in the socket.
The checker of histories also took a holder behind a wrong MTU to be unable to win a verdict, though its bid is small and did pass (`a_holder_may_win_across_a_wrong_mtu_but_not_across_a_filter`).
A hub counted as reached until a trial showed otherwise. No trial does if the hub is starved, or has no UDP while the node has no TCP, so two such hubs hid every filter.
A hub whose knock has been out for 1.3 s now answers for nothing, unless a queue explains that (`hubs_that_are_starved_or_have_no_udp_hide_no_filter`).
A new link's padding crosses one way only, and was taken for a knock that had come back, in 2 of 6,000 fresh runs (`a_new_watch_across_a_one_way_wrong_mtu_ends_in_time`).
It no longer ends a trial in which small knocks pass and large ones do not. Never to count it lost a peer between two short cuts.

**Still open.** A trial needs an answer from the peer, because a queue that drops nearly everything fails the same knocks. So if the peer falls silent within about 1.3 s of the filter, its loss goes by that silence.
`idle_paths::a_silence_just_after_a_filter_does_not_put_the_loss_off` is expected to fail. [A queue hides a wrong MTU](bug-congestion-hides-a-filter.md) from knocks as it does from frames.
A hub whose round trip has grown is taken for one behind a queue, which may be the node's own. It goes on answering for all paths for up to 44 s (`hubs_that_have_become_slow_hide_no_wrong_mtu`).
To knock at every peer then would add to that queue, and risk healthy streams, so it was not tried. Two hubs that lose 30% of their packets put errors off by 6 s or more, and one with a round trip of 600 ms by 0.3 s.
Only a main loop accepts a knock's connection, so a sole relay that already stalls for seconds when the cut comes was no way round (`idle_nodes_whose_one_way_round_is_starved_lose_nobody`).
To have a relay report its lag would let any starved node put a due error off. It now passes knocks on by UDP while it lags, which helps only a pair that it really joins.

**Tests.** `lab/sim/tests/scenarios/idle_paths.rs`, `mesh_links::a_node_without_udp_and_one_without_tcp_lose_each_other_while_idle`, the rule "filtered in time" of the meshes' random runs,
and on real nodes `networks::a_cut_of_data_alone_fails_an_idle_stream_too`. The checker of histories now counts from the fault alone.
The campaign `cuts/with-no-way-round`, which broke promise 13 some 33 times, then passed in its one run: the latest of 9,039 errors came after 4.53 s.

**Cost.** The protocol changes: answers have a new field, and knocks have a purpose and go back by the connection that they came by. A node with any peer sends and receives up to 3.75 packets of full size a second, about 6 kB each way.
Each hub answers all of those nodes, which is 4 MB a second each way among 2,000, so the first witnesses should not be on slow links. A stream that sends only small frames no longer outlives a wrong MTU.
A filter with no way round can lose a stream after 3.3 s, as a silence can, where it took 4.4 s.
