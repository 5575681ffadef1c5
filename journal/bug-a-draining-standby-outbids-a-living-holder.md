# A standby that drained took the saved bytes from a holder with readers

Status: fixed

**How it showed.** Seed 5050002812. A standby's node was draining and cut off, while the arbiter was down. When the arbiter came back, the readers beside the holder got `Lost`.

**Cause.** A dormant standby on a draining node bids with no reader at hand, since only a holder can pass its copy on. It was quicker than the holder, which was alive and had readers.

**Fix.** It bids for that reason only once the holder's node has left the roster. Until then the holder is bidding itself, or can be asked when the cut heals.

A holder that is cut off from the arbiter too, for longer than its lease, cannot be told from a dead one. Its readers are refused while they reach no copy,
and [find the inbox afterwards](bug-a-straggler-misses-an-inbox-that-moved-on.md).

**Test.** `found::losses::a_standby_that_drains_takes_no_bytes_from_a_holder_that_waits_for_the_arbiter`.

**Cost.** Such a drain waits for a dead holder's lease to end, and for as long as it is cut off from one that reaches the arbiter.
