# A filter on a congested path is reported late

Status: partly fixed

**How it showed.** Heartbeats pass, TCP or large packets do not, and the path has a full queue at the same time, or only a round trip of over 220 ms that varies. The error came after up to 44 s.

**Cause.** It was the price of [not losing healthy nodes to a full queue](bug-flooded-links-lost-healthy-nodes.md), which slowed the clock on the evidence of round trips alone.

**Fix,** for a filter on TCP. A node whose frames are stuck sends [knocks](../docs/mesh.md#knocks), directly and through relays. A queue lets some of those by and a filter none, so
the loss comes 4.4 s after the last that passed. One that passes through a relay has that route tested at once.
On twelve flooded real nodes at 1 Mbit/s, all 44 ends of a filtered node's streams got their errors within 4.9 s.
At first the verdict did not wait for knocks to return, and lost healthy peers behind a queue of 800 ms each way (`frames_that_wait_behind_a_deep_queue_lose_nobody`).
It now allows them four round trips.

That left a filter late behind round trips of over 600 ms, and on a node with over 20 stuck links, which shared one ration. [Trials](../docs/mesh.md#knocks) have a ration for every peer,
start with small knocks before anything is known of the path, and allow them two round trips of the slowest path that has answered.

**No fix is possible for a wrong MTU on such a path.** Take two runs with the same round trips. In one a wrong MTU drops every large packet, and other traffic keeps a queue nearly full. In the other the MTU is right,
and small packets keep a queue that counts bytes so full, for 6 s, that no large one fits. In both, every small packet arrives, at the same time, and no large one does. Neither a queue nor such a router says what it drops.
So every node, relays included, receives the same packets at the same times, whatever it sends, and must decide the same after 5 s. The first run is owed an error by then. The second is overload, which may lose no stream.
One of the two promises must give way, and a late error can be borne where a lost stream cannot. The tests `a_wrong_mtu_on_a_congested_path_is_reported_in_time` and `frames_that_wait_behind_a_full_queue_lose_nobody` are those two runs.

The second run is no invention. On twelve real nodes at 1 Mbit/s behind queues of 9,000 and 12,500 bytes, 18 knocks of full size failed in a row while nearly every small probe was answered, and a rule that went by them lost healthy streams within 9 s.
Packets of middling size do not tell the two apart either, since the room in such a queue may be just that of the small packet that has left it. A long path whose round trip varies may have such a queue too.

**Still open: jitter that passes for a queue.** Seed 3000000643 is pinned for this. Its paths have no queue, but lose a tenth of their packets and delay another tenth by up to 30 ms.
One late packet beside a loss proves a queue to the transport, for 5 s. A wrong MTU then fills the window, the transport reports an overrun, and the mesh calls every path of that node congested.
So a holder takes its standbys for slow, and a read waits for 7.8 s.

| tried | result |
| --- | --- |
| A late packet between two punctual ones proves nothing | The seed still fails. On a new path 0.47 ms counts as late, since little jitter has been seen. |
| Only the second late packet in a row proves a queue | The seed passes, but only because its two late packets came in the other order. That lowers the odds and leaves the cause, and a real overrun would be reported later. |

Neither was kept. 1,000 runs of meshes alone on such paths, with six kinds of traffic, reported no congestion, so the seed is the only test. Two of them reported the wrong MTU late all the same, and were not traced.

**Still open: a filter behind round trips of over about 1.4 s.** A knock takes two round trips, and four must fail, after the second that it takes to miss a routine one. Until then a filter looks like a path that is merely that slow.
Going by TCP's handshake alone would move that bound to about 2.5 s, and nothing can remove it.

**Tests.** `a_filter_on_a_congested_path_is_reported_in_time`, `a_filter_on_a_long_and_jittery_path_is_reported_in_time`, `a_filter_that_begins_in_a_long_congestion_is_reported_in_time`,
`a_filter_on_dozens_of_congested_links_is_reported_in_time`, `a_filter_behind_a_deep_queue_is_reported_in_time` and `a_filter_on_a_congested_path_with_a_way_round_loses_nobody`.
`a_wrong_mtu_on_a_congested_path_is_reported_in_time` and `a_filter_behind_a_queue_of_two_seconds_is_reported_in_time` are expected to fail.
`a_move_across_a_full_queue_is_only_delayed` used to stand for a queue by a filter on all TCP for 6 s, which is the fault that must be reported. It now drops large packets, and checks that the move's frame waits throughout.

**Cost.** A new datagram, which changes the protocol. Nothing is sent until a link has been stuck for a second, and then at most 30 rounds of short connections a second for each node.
A trial may send eight more rounds for each peer at once.
