# A restarted node was taken for dead for good

Status: fixed

**How it showed.** A node missed the arbiter for 0.3 s while a peer restarted. Much later it lost that peer, and never told it so. The peer's idle reader hung.

**Cause.** The new run had dialled before the roster named it. Late news that the *old* run was draining then counted as a joining at the same address, which superseded
every unlisted node there. The mesh never took that back, and tells a superseded node nothing.

**Fix.** Only an entry that is new to the roster supersedes, and only a node that has been listed and has left can be superseded. The mesh also drops the mark at any later proof of life.

**Tests.** `late_news_of_an_earlier_run_does_not_supersede_the_one_that_has_dialled` (node), and `a_node_that_was_taken_for_superseded_and_has_answered_is_told_of_a_loss` (simulator).

**Cost.** A run that dies before this node has seen it listed is found dead by its silence alone.
