# Blocked UDP and slowness together lost streams

Status: fixed

**How it showed.** UDP was blocked at one node, which alone did no harm. If that node was also starved, or behind a slow and lossy link, its peers lost it. In twelve simulated
runs each, a pipe was lost in 11 with pauses of the main loop of up to 6 s, and in 4 at 1 Mbit/s with 5% loss.

**Cause.** Such a node could prove that it lived only by probes over its links, which wait for two main loops and behind data. To its peers it looked just like a paused node.
Those probes also went only with rounds, whose ration is enough for a few dozen peers.

**Fix.** Heartbeat threads carry their datagrams over TCP connections of their own wherever UDP goes unanswered ([lifelines](../docs/mesh.md#probes)). So the node keeps its witnesses.
At first any datagram by UDP counted as an answer, and a node that could receive but not send never dialled.

**With a full queue as well,** the queue was known only by two slow answers, which waited for a lifeline, and the clock for stuck frames ran at full speed until then. Sending probes by an existing lifeline at once changed nothing.
Now a knock comes back by its own connection and not by UDP, and its time shows the queue too. Once that has shown, the whole stall is counted at the slow rate, unless something came back quickly during it.

Two nodes with no third can lose each other if both main loops stall just as UDP is blocked. Neither accepts a lifeline then, so no path works, and each sees what it would of a paused node.

**Tests.** `frames_that_wait_behind_a_full_queue_as_udp_is_blocked_lose_nobody`, `a_starved_node_whose_udp_is_blocked_keeps_its_streams`, `a_node_on_a_poor_link_whose_udp_is_blocked_keeps_its_streams`,
`a_starved_node_whose_datagrams_are_blocked_loses_nobody_and_a_paused_one_is_lost`, `lifelines_end_once_datagrams_pass_again`, and on real nodes `a_main_loop_may_stand_still_where_no_datagram_passes`.

**Cost.** The protocol changes: the port of the links also takes connections without TLS, which carry only sealed datagrams. Nothing is sent while UDP is answered.
A node tries up to five connections a second to nodes that are silent. Heartbeats can now cross one hop by UDP and the next by TCP, so two nodes of which one has no UDP and the other no TCP
are parted only by [the test of idle paths](bug-idle-path-goes-unnoticed.md).
