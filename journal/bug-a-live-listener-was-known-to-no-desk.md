# A live listener was known to no desk

Status: fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** Just after a silence of 1 s had healed, `listen` on a draining node succeeded, and yet 12 connects of 12 were refused.

**Cause.** A node passes over those that were lately slow to take a mirror, and did so for desks too. A draining node is not its own desk, so none was left, and `listen` returned as it does on a node that is cut off.

**Fix.** Such a desk is used if there is no other. Only one that is suspected, or has just been lost, is not tried.

**Test.** `listening::a_listener_on_a_draining_node_is_found_just_after_a_brief_silence`.
