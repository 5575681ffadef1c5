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

What is left is to give the main loop time, which a node cannot do for itself where it may not raise its priority.

Where heartbeat threads are short of a core too, a node gives a silent peer 10 s to answer, since [it used to lose the living](bug-a-storm-of-probes-feeds-itself.md).

**Tests.** `a_starved_node_reports_a_loss_in_time` and `a_node_that_stays_short_of_a_core_loses_the_dead_in_time` are expected to fail.
