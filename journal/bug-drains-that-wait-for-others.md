# A drain waits for the arbiter, and for a dead partner of a move

Status: open

**How it shows.** The node's processes move, but `drain` does not end and lists what is left.

**Causes.** Other nodes hear of a drain only through the roster, so with the arbiter down they keep their mirrors and desks on the node. And a node that fell
silent in the middle of a move may be only paused, and may then need the draining node's word to keep the process. Only its restart at the same address proves it dead: a name alone may have been given to two nodes.

Likewise a node may have the last copy of a silent reader's bytes, whose holder is silent too. If the arbiter has forgotten their question, it can neither hand that copy on nor drop it.
To make a salvage of it would end the drain. But the holder may only be paused, and its reader would then get `Lost` where the two copies could have met again and delivered.

**What was tried.** Nothing for the first, for lack of time: the node would have to tell its peers itself, and could still not hand its names on. The second wait
used to end with the lease or after ten minutes, which [lost processes](bug-a-target-that-gave-way-never-ran.md). A cure needs an operator's word that the node is dead.

**Tests,** expected to fail: `draining::a_node_without_names_is_drained_while_the_arbiter_is_down`,
`draining::a_source_is_drained_though_its_target_died_in_the_move_and_stays_off`, `stragglers::a_dormant_standby_is_drained_though_its_verdict_is_forgotten`.
On real nodes, `drains::a_target_is_drained_though_its_source_died_in_the_move_and_is_back_at_another_address`, which also shows that the drain ends once any node is started at the old address.

**A reader that died in a message.** In the [audit](audit-of-the-promises.md) a drain ran out its minute on one standby, whose holder had been killed and was back. That holder had had reading ends in unread messages.
Such an end can leave its node unrecorded, so no restart proves it dead, and the standby keeps its bytes. The simulator then shows the same endless drain, after a crash or a loss of power, and whether or not the receiver had moved.
Why the draining standby does not take over and hand the bytes on was not traced. Test: `stragglers::a_standby_is_drained_though_its_reader_died_in_a_message_on_a_node_that_is_back`.
