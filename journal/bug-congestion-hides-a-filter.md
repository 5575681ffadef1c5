# A filter on a congested path is reported late

Status: partly fixed

**How it showed.** Heartbeats pass, TCP or large packets do not, and the path has a full queue at the same time, or only a round trip of over 220 ms that varies. The error came after up to 44 s.

**Cause.** It was the price of [not losing healthy nodes to a full queue](bug-flooded-links-lost-healthy-nodes.md), which slowed the clock on the evidence of round trips alone.

**Fix,** for a filter on TCP. A node whose frames are stuck sends [knocks](../docs/mesh.md#knocks), directly and through relays. A queue lets some of those by and a filter none, so
the loss comes 4.4 s after the last that passed. One that passes through a relay has that route tested at once.
On twelve flooded real nodes at 1 Mbit/s, all 44 ends of a filtered node's streams got their errors within 4.9 s.
At first the verdict did not wait for knocks to return, and lost healthy peers behind a queue of 800 ms each way (`frames_that_wait_behind_a_deep_queue_lose_nobody`).
It now allows them four round trips, so where those take over 600 ms each, the error is late by the difference.

**Still open: a wrong MTU on such a path.** Knocks of full size were tried as the evidence, on twelve real nodes at 1 Mbit/s behind queues of 9,000 and 12,500 bytes. There 18 in a row
failed, over 3.4 s, while nearly every small probe was answered, and healthy streams were lost within 9 s. A queue that counts bytes and is kept full by small packets
never has room for a large one. So for longer than the 5 s, both ends see just what a wrong MTU would show them, and any rule that reports the one in time loses streams to the other.
The two tests below are the same run for their first 5 s. Only a path that is long and jittery with no queue could be told apart, by a round trip from before the stall, which the mesh does not have.

**Tests.** `a_filter_on_a_congested_path_is_reported_in_time`, `a_filter_on_a_long_and_jittery_path_is_reported_in_time`, `a_filter_that_begins_in_a_long_congestion_is_reported_in_time`
and `a_filter_on_a_congested_path_with_a_way_round_loses_nobody`. `a_wrong_mtu_on_a_congested_path_is_reported_in_time` is expected to fail, and `frames_that_wait_behind_a_full_queue_lose_nobody` must pass.
`a_move_across_a_full_queue_is_only_delayed` used to stand for a queue by a filter on all TCP for 6 s, which is the fault that must be reported. It now drops large packets, and checks that the move's frame waits throughout.

**Cost.** A new datagram, which changes the protocol. Nothing is sent until a link has been stuck for a second, and then at most 30 rounds of short connections a second for each node.
A node with many links stuck at once takes longer to show a filter on all of them: in the simulator 4.7 s for 10 links, 7.2 s for 20 and 21 s for 60. A larger ration would add to the very queue
that knocks must not fill, and fewer knocks for each link would lose healthy ones by chance. With round trips of 0.85, 1.3 and 2.1 s, one link takes 5.7, 8.1 and 12.4 s.
`a_filter_on_dozens_of_congested_links_is_reported_in_time` and `a_filter_behind_a_deep_queue_is_reported_in_time` are expected to fail.
