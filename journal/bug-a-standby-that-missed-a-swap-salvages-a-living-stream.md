# A standby that had missed a swap made a salvage of a living stream

Status: fixed

**How it showed.** In 48 of 2,500 runs that struck cuts and restarts of the arbiter just as a holder with two standbys swapped. After the cut, one sharer recovered bytes that another read,
or every copy made a salvage of its own: the reads got `Lost`, and each sharer recovered the same bytes.

**Cause.** A standby that has missed the swap asks the old holder's node whether it is still wanted. That node held its answer back only while it had a tombstone, which goes once the references
have moved on or the new holder is lost. Then it said that it knew nothing, though it had a copy. With no verdict to be had, the standby took the stream for dead.

**Fix.** While a handover has had no answer, its sender repeats it and tells the standbys that it names nothing. Afterwards, while it has a copy and does not miss that copy's holder,
it says that the inbox is held, so that the standby makes no salvage.

The old holder may have given its copy up by then. So its node remembers which standbys it had at the swap, until they have been back for ten minutes, and sends one that asks on to the new holder.
And a standby repeats its unanswered handover before it asks whether it is wanted, since its successor would say that it knows of no holder.

**Tests.** In `found::losses::`: `a_standby_that_missed_a_swap_makes_no_salvage_of_a_living_stream`, `a_handover_that_a_long_cut_has_held_up_goes_before_any_salvage` and
`a_standby_that_missed_a_swap_makes_no_salvage_though_the_old_holder_has_no_copy`. In `salvaging::`: `a_handover_that_was_lost_with_its_node_is_sent_again`.

**Cost.** The protocol has changed. A node keeps up to 65,536 such notes.
