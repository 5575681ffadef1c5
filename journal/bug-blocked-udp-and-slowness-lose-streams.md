# Blocked UDP and slowness together lost streams

Status: partly fixed

**How it showed.** UDP was blocked at one node, which alone did no harm. If that node was also starved, or behind a slow and lossy link, its peers lost it. In twelve simulated
runs each, a pipe was lost in 11 with pauses of the main loop of up to 6 s, and in 4 at 1 Mbit/s with 5% loss.

**Cause.** Such a node could prove that it lived only by probes over its links, which wait for two main loops and behind data. To its peers it looked just like a paused node.
Those probes also went only with rounds, whose ration is enough for a few dozen peers.

**Fix.** Heartbeat threads carry their datagrams over TCP connections of their own wherever UDP goes unanswered ([lifelines](../docs/mesh.md#lifelines)). So the node keeps its witnesses.
At first any datagram by UDP counted as an answer, and a node that could receive but not send never dialled.

**Still open.** A full queue is known by two slow answers, and without UDP those wait for a lifeline: 0.9 s, and two round trips more. The clock for stuck frames runs at full speed until then.
In the simulator, with round trips of 440 ms and no large packet passing for 15 s, most runs lost the peer after 4.4 to 15 s if UDP was blocked just then. If it had been blocked for 8 s, none did among
up to 8 nodes, but many among 30, where the peer is no witness and has no lifeline yet. Sending probes by an existing lifeline at once was tried, and changed nothing.
`frames_that_wait_behind_a_full_queue_as_udp_is_blocked_lose_nobody` is expected to fail. Two nodes with no third can also lose each other if both main loops stall as UDP is blocked, since neither accepts a lifeline.

**Tests.** `a_starved_node_whose_udp_is_blocked_keeps_its_streams`, `a_node_on_a_poor_link_whose_udp_is_blocked_keeps_its_streams`,
`a_starved_node_whose_datagrams_are_blocked_loses_nobody_and_a_paused_one_is_lost`, `lifelines_end_once_datagrams_pass_again`, and on real nodes `a_main_loop_may_stand_still_where_no_datagram_passes`.

**Cost.** The protocol changes: the port of the links also takes connections without TLS, which carry only sealed datagrams. Nothing is sent while UDP is answered.
A node tries up to five connections a second to nodes that are silent. Heartbeats can now cross one hop by UDP and the next by TCP, so two nodes of which one has no UDP and the other no TCP
are a new case of [the idle path](bug-idle-path-goes-unnoticed.md).
