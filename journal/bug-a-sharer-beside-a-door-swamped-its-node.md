# A sharer that moved to a door's node swamped it

Status: fixed

**How it showed.** `scripts/campaigns overload/tessel-tenth-half` found 78 pipelines that made no progress for 16 to 28 s. It is what was left of [the stalls under overload](bug-overload-starves-some-pipelines.md) in that run.

**Cause.** A door let new connections in as fast as its node could begin them, whether or not anyone accepted them. Sharers on other starved nodes accept one in each round trip, so 2,000 came to wait on the door's node.
Then three sharers moved there, and accepted them all within a second, as that takes no frame. Every other stream of that node waited behind their work.

**Fix.** While its node is strained, a door lets no more connections in once 64 wait for a sharer. The rest wait outside, as they already did for the node's time.
At first that held while connections were being refused too. A refusal waits for a dead sharer's loss, or up to 3 s for the arbiter, and each 64 would have waited for theirs in turn. So after a refusal
the door holds none back, until one is accepted.

**Tests.** `doors::a_strained_door_lets_few_connections_wait_for_a_sharer_and_loses_none` and `doors::a_strained_door_holds_no_connection_back_after_a_refusal`, in `crates/node`. The campaign then passed, with its seed and limits as they were.

**Cost.** On a strained node, a connection beyond those 64 waits outside. If the sharers die, its own wait for a refusal begins only with the first refusal of another.
