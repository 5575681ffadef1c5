# Ends waited for a node that both had left

Status: fixed

**How it showed.** A reference and its inbox, or its standby, left a node just as that got a wrong MTU or a filter. The stream was lost, though neither end was there any more.

**Cause.** Only the directory can join two ends that name the same node, and it was used only while that node was suspected. One whose heartbeats pass never is.

**Fix.** The directory is also used while the mesh says that frames to or from the node are stuck. An unanswered ping was tried as the sign first, but a node that is only slow must not send every other to the directory.

**Test.** `found::bystanders::ends_find_each_other_though_the_node_that_both_have_left_passes_only_heartbeats` and
`a_reader_finds_the_standby_though_the_swap_went_to_a_node_that_passes_only_heartbeats`.

**Cost.** A few more lookups just after a fault.
