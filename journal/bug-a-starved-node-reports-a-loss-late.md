# A starved node reports a loss late

Status: open

**How it shows.** A peer dies while this node is short of CPU, and its programs hear of that after more than 5 s. In seed 3000001777 of the simulator it is 5.2 s.

**Cause.** Only the main loop can end a call, and it may not run when the deadline passes. An overloaded node also asks a silent peer for 2 s before it gives that up, so that its own slowness loses no stream.

**What is left to do.** No fix was tried. A loop that gets no time cannot answer, and to ask for less long would trade a late error for lost streams.

**Test.** `a_starved_node_reports_a_loss_in_time` is expected to fail.
