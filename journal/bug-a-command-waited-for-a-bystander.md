# `move` and `kill` waited for a paused node that they did not need

Status: fixed

**How it showed.** While any node was paused or cut off, `move` and `kill` took 5 s longer.

**Cause.** To find a process they asked every node, and waited for all the answers.

**Fix.** Given a whole id, they go on as soon as one node has that process. A shorter id could mean several, and still needs every answer.

**Test.** `seeing::a_move_does_not_wait_for_a_node_that_it_does_not_need`.

**Cost.** None.
