# A starved node reports a loss late

Status: open

**How it shows.** A peer dies while this node is short of CPU, and its programs hear of that after more than 5 s. In seed 3000001777 of the simulator it was 5.2 s.

**Cause.** Only the main loop can end a call, and it may not run when the deadline passes. The heartbeat thread has its verdict in time: an overloaded node asks a silent peer for 2 s,
but begins when the evidence is 1.8 s old. So the error is late by no more than the stall, and the work that waits ahead of it.

After a stall of over 2.5 s a loss also waits 5 to 50 ms for [the frames that have gathered](bug-a-starved-node-loses-a-moved-end.md). If the next stall begins first, the error waits for that one too. That is the price of not losing those streams.

**Why no fix is possible.** Take a main loop that stalls from before the fault until after the five seconds. The call must then be ended by something else, the heartbeat thread or the library, which cannot have read the node's links.
That sees the same in two runs. In one the peer has died, and the error is due. In the other the peer had moved away just before its node died, or its last saved bytes have yet to be handed over, and the frame that says so
waits in a socket or the bytes in the core. To end the call is right in the first, and loses a living stream or saved bytes in the second.

- To give the peer up sooner only moves the moment, since a stall can begin before the fault.
- To have the heartbeat thread read the links and run the core makes it the main loop. Proof of life would then stand behind work again, which is how overload used to lose streams.

What is left is to give the main loop time. Its priority rises with its lag, where that is allowed.

Where heartbeat threads are short of a core too, a node gives a silent peer 10 s to answer, since [it used to lose the living](bug-a-storm-of-probes-feeds-itself.md).
It does so even if it is the only one to wait. On real nodes, one of six at the lowest priority beside eight busy loops logged a stopped peer's loss after 11.5 to 15.7 s, and the others after 4 s.

While those threads stand still for want of a core, it gives a silent peer [until that shortage ends](bug-a-starved-heartbeat-thread-lost-living-peers.md). A killed peer that had a channel to it gets none of this time.

An overloaded node also asks for its 2 s if the watch begins when the evidence is already old, as when an end moves to it. Found by reading the code.

**What was tried,** for the node that is the only one to wait. Both attempts were taken out again.

1. To hold probes back only once a witness had said that it was short of a core too, and some evidence was stale. In the simulator a hundred nodes on one core then did not calm down.
2. To hold back as before, unless no witness had said so for 30 s, the node kept up with its evidence, and, among 32 nodes or more, a witness had just said the opposite.
   All scenarios passed, and the real node above took 6 to 8 s, for which its main loop's stalls may account. Among 40 nodes it still took 14 s. But the load of `rebalance.toml` on 400 nodes then gave up far more living nodes:

| losses that were logged | `21df2413` | the second attempt |
| --- | --: | --: |
| on two cores, in 190 s | 28 | 22,122 |
| on one core, in 190 s | 0, and 2 by 240 s | 996 |

Each was run once, on cores that builds shared, so chance may have had a part, and the cause was not traced. A late error is the smaller harm. The table also shows that a full machine can still give up a living node.

**Tests,** expected to fail: `a_starved_node_reports_a_loss_in_time`, and in `mesh::`, `a_node_that_stays_short_of_a_core_loses_the_dead_in_time`, `the_only_node_that_is_short_of_a_core_loses_the_dead_in_time`
and `an_overloaded_node_that_begins_to_watch_a_dead_one_loses_it_in_time`.

**With a filter.** The clock for stuck frames stands while either main loop is behind, since a starved node's frames are stuck too. In the pinned seed 3000000609 a filter struck during a starvation that lasted 2.1 s longer, and the error came after 5.2 s.
