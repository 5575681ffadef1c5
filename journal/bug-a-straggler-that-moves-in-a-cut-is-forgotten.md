# A sharer that moved during a long cut lost its saved bytes

Status: fixed

**How it showed.** Found in the simulator, by random stories of one shared pipe in which no node dies. A sharer was cut off from both copies, was given up, and moved on its own side of the cut.
After the healing it got `Lost`, and nobody got the saved bytes. That took one fault, and none of the arbiter.

**Cause.** The source dropped its forward when it lost the holder's node. The holder asked there when it was back, was told that the reader was gone, and freed the queue. A dormant standby was told so even while the forward lasted.

**Fix.** A reader's forward leaves a *trail*, from which the node answers a copy that asks later. A dormant standby's question is passed on along it.

**Left.** If the source restarts before the cut heals, the holder takes the reader for dead with it. Only the target knows better, and cannot say so in time: the holder may hear of the restart first.
To refuse such a move would close the gap. But a sharer whose copies are both dead is cut off for good, and would then hold up every drain.

**Tests.** In `stragglers::`: `a_straggler_that_has_moved_during_a_cut_gets_its_bytes_afterwards`. `a_straggler_that_has_moved_during_a_cut_outlives_its_source` is expected to fail.

**Cost.** A node keeps the trails of the last 16,384 readers whose moves it had to report. They hold up no drain.

**Fix.** Such a move is now refused: [a sharer that has lost its stream](a-sharer-that-has-lost-its-stream.md). The test is in `stranded::`, and passes.
