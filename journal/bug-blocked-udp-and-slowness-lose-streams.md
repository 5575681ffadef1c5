# Blocked UDP and slowness together lose streams

Status: open

**How it shows.** UDP is blocked at one node, which alone does no harm. If that node is also starved, or behind a slow and lossy link, its peers lose it. In twelve simulated
runs each, a pipe was lost in 11 with pauses of the main loop of up to 6 s, in 4 at 1 Mbit/s with 5% loss, and in none without either.

**Cause.** Not traced. Heartbeats are datagrams, so such a node can probably prove that it lives only by its links, which wait for its main loop and behind its data.

**What was tried.** Nothing, for lack of time.

**Test,** expected to fail: `outages::a_starved_node_whose_udp_is_blocked_keeps_its_streams`.
