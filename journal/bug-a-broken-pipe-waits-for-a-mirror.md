# A write to a closed pipe waited for as long as a filter lasted

Status: fixed

**How it showed.** A write had been read but had no second copy, its reader closed, and the only other node passed heartbeats but no frames. The write got no answer until the filter was gone.

**Cause.** The holder gave the search for a mirror up only if every node that it had asked was suspected, and one had been lost within the last second.

**Fix.** A node whose frames are stuck, or that has sent none since its link broke, counts too, and the loss may be up to 8 s old. A node that has only just been asked does not count:
the first attempt counted it, and a random seed then failed a write that this node would have saved.

A node that has only just been asked is first given its chance. With a dozen nodes behind the filter there always was one, and the write hung again. So that holds only for the first 4 s of a search.
`a_write_whose_reader_has_closed_ends_though_many_other_nodes_pass_just_heartbeats` and `a_write_that_has_been_read_is_saved_by_a_mirror_that_was_only_just_asked` show both sides.

**Test.** `found::bystanders::a_write_whose_reader_has_closed_ends_though_the_only_other_node_passes_just_heartbeats`.

**Cost.** None.
