# A starved node reports a loss late

Status: open

**How it shows.** A peer dies while this node is short of CPU, and its programs hear of that after more than 5 s. In seed 3000001777 of the simulator it was 5.2 s.

**Cause.** Only the main loop can end a call, and it may not run when the deadline passes. The heartbeat thread has its verdict in time: an overloaded node asks a silent peer for 2 s,
but begins when the evidence is 1.8 s old. So the error is late by no more than the stall, and the work that waits ahead of it.

**Why it stays.** No fix was tried, since each that was thought of breaks a worse promise.

- To give the peer up sooner only moves the moment. For any deadline, a stall can begin just before it and last beyond the 5 s, and a deadline under 1.5 s loses streams to faults that must be harmless.
- The heartbeat thread or the library could fail the calls. But saved bytes must come before the error, a shared stream may fail over and have no error at all, and only the core knows either.
- To run the core on the heartbeat thread would put proof of life behind work again, which is how overload used to lose streams.

What is left is to give the main loop time, which a node cannot do for itself where it may not raise its priority.

**Test.** `a_starved_node_reports_a_loss_in_time` is expected to fail.
