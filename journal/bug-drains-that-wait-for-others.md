# A drain waits for the arbiter, or for a dead node

Status: open

**How it shows.** The node's processes move, but `drain` does not end. `driftline declare-dead` ends every wait for a dead node.

## The arbiter is down: fixed, but for names

Other nodes heard of a drain only through the roster, so they kept their mirrors and desks on the node. Now a node whose duty the roster has not shown for 2 s tells each of the others, once a second until it confirms (`crates/core/src/duties.rs`).
They put that word into their rosters, so placement and the mesh need no second path. That costs a link to every node, which is why it is not the usual way.

- *To let the next roster overwrite the word* would keep no state. But the arbiter's first roster after an outage is older than the word, and would call a node open that has been switched off.
- *To forget the word once the roster agrees* fails if a roster skips that duty. So the word stands until the node leaves the roster, and the node tells the same peers of every later change.

A node that keeps a name still waits: only the arbiter can count another node among the keepers, and the name would lapse with this node's lease.

Tests, in `draining::`: `a_node_without_names_is_drained_while_the_arbiter_is_down` and the three after it. `a_drain_waits_for_the_arbiter_and_then_ends` now loses the word to one node, and asserts what it did before.

## A dead node: an operator's word ends the wait

Only a restart at the same address proves a node dead, since a name may have been given to two nodes. In each case below the draining node has something that a paused node would need.

| the node has | why it cannot hand that on | test, expected to fail |
| --- | --- | --- |
| The outcome of a move whose other node fell silent | A node that wakes after the verdict is forgotten asks only its partner, and drops the process on hearing of that one's restart. An heir's word would race with that. To end the wait with the lease [lost processes](bug-a-target-that-gave-way-never-ran.md). | `draining::a_source_is_drained_though_its_target_died_in_the_move_and_stays_off`; on real nodes `drains::a_target_is_drained_though_its_source_died_in_the_move_and_is_back_at_another_address` |
| The last copy of a silent reader's bytes, whose holder is silent and whose verdict is forgotten | Only a holder makes copies. A salvage would end the drain, but a paused holder's reader would then get `Lost` where the two copies could have met again. | `stragglers::a_dormant_standby_is_drained_though_its_verdict_is_forgotten` |
| The last copy for a reader that lay in a message on a holder that died, even if that is back | Such an end can leave its node unrecorded, so no restart proves it dead. By reading, the standby does not take over because the ledger has a permit, under which no copy may bid before a reader has shown it: the holder may have gone on with another standby. The [audit](audit-of-the-promises.md) met this one. | `stragglers::a_standby_is_drained_though_its_reader_died_in_a_message_on_a_node_that_is_back` |

The declaration is tested by `draining::either_node_of_a_move_is_drained_once_the_other_is_declared_dead`, at five steps of a move, and by `stragglers::the_node_of_a_last_copy_is_drained_once_the_nodes_that_it_misses_are_declared_dead`.

Two rules were tried for the third case, both for draining nodes only. Each ends that drain, and passes `passed_readers::`. Neither was kept, on an argument alone: no test showed the harm.

| rule | why not |
| --- | --- |
| The standby bids under a permit too | The holder may have gone on with another standby, which has another question. Both would win, and could serve the same bytes. |
| A restart proves a reader in a message dead | It frees saved bytes that a reader which had left unrecorded is still owed. |

A safe rule needs a census that asks every node for the reader. That was not built.
