# A standby without readers outbids the one that has them all

Status: fixed

**How it showed.** Seed 3621 began to fail once moves could overlap, which gave every seed another run. The checker counts it against the first promise: a read got `CutOff` in place of saved bytes.

**Cause,** by its trace. The stream's only reading process had moved to a node that was itself a standby, and had the bytes. Cut off from the holder, its readers answered the canvass of a second standby, which won.
A further cut then parted them from the winner. The bytes stayed on two nodes, and the read could have been tried again, but the process closed first.

**A wrong guess** was that a reader should answer only the copy on its own node. That would stall the stream whenever that node alone lacks the arbiter. A closer look also showed that the cut came *before* the win.
Both standbys had bid while the arbiter was down, and repeated their bids until it was back. The winner had by then suspected its readers' node for 0.4 s.

**Fix.** A standby that suspects the nodes of all its readers does not repeat an unanswered bid. It inspects the question instead, since the bid may have taken effect. It bids again once one of them answers, or all are lost.
That alone changed nothing in the scenario, where the suspicion took 1.75 s. So a standby whose bid has failed also keeps heartbeats going with those nodes.

**Tests.** `rival_standbys::a_standby_that_has_lost_touch_with_its_readers_does_not_repeat_its_bid` failed in 6 runs of 20 before. The seed is no longer pinned.
