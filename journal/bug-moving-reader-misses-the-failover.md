# A moving reader missed the failover

Status: fixed

**How it showed.** A reader was sealed in a slow move while its holder died, and was lost though the standby had taken over. Another arrived on the winner's own node, and did not find the inbox there.

**Cause.** Both knew only the old holder's address, and ended when that node was lost.

**Fix.** A reference carries the standby's address through a move. One that is still asking also looks among its own node's inboxes and standbys.

**Test.** `surviving_copy::a_reader_in_a_slow_move_finds_the_successor_of_a_dead_holder` and `a_reader_finds_the_inbox_that_its_own_node_has_won`.

**Cost.** The protocol has changed.
