# A sharer that moved to a door's node swamped it

Status: fixed

**How it showed.** `scripts/campaigns overload/tessel-tenth-half` found 78 pipelines that made no progress for 16 to 28 s. It is what was left of [the stalls under overload](bug-overload-starves-some-pipelines.md) in that run.

**Cause.** A door let new connections in as fast as its node could begin them, whether or not anyone accepted them. Sharers on other starved nodes accept one in each round trip, so 2,000 came to wait on the door's node.
Then three sharers moved there, and accepted them all within a second, as that takes no frame. Every other stream of that node waited behind their work.

**Fix.** While its node is strained, a door lets no more connections in once 64 wait for a sharer. The rest wait outside, as they already did for the node's time.

**Test.** `doors::a_strained_door_lets_few_connections_wait_for_a_sharer_and_loses_none`, in `crates/node`. The campaign then passed, with its seed and limits as they were.

**Cost.** On a strained node, a connection beyond those 64 waits even if the listener's backlog is full, where it used to be reset.
