# Copies were offered to earlier runs of nodes that had restarted

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), a node that was back from a cut logged the loss of a living node three times a second, and was slow to count its peers as in step again. No promise was broken.

**Cause.** A node remembers those that have lately left the roster, as they may only be cut off from the arbiter, and offers them a copy when no other will do. That included runs which a later run had superseded.

**Fix.** A node that is known to be dead is offered nothing.

**Test.** `inbox::placement::tests::a_node_that_has_left_the_roster_is_a_candidate_until_it_is_known_to_be_dead`.

**Cost.** None.
