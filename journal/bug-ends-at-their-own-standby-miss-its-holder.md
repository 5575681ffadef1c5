# Ends that waited at their own node's standby were lost when that found its holder

Status: fixed

**How it showed.** Seed 61087263: writers were lost and a reader missed saved bytes, though their holder lived and had their seats.

**Cause.** They had lost the old holder's node during a swap, and turned to the standby on their own node. When the handover arrived after all, that standby went on with the new holder.
Its address was older than the one that they had asked for, so it told them "gone".

**Fix.** A standby that is in touch with its holder sends the references of its own node there. They reach whatever it reaches. One that has heard of a swap does not, since the old holder would send them back to the node that they have lost.

**Test.** `found::losses::ends_that_wait_at_their_own_standby_follow_it_to_the_holder_that_it_finds`.

**Cost.** None.
