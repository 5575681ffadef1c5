# A node with another `give-up` joined a restarted arbiter

Status: partly fixed

**Found by** an independent test of the core. 0.2.0 has it too.

**How it showed.** Three nodes ran with 30 s. A fourth, with the default, was the first to reach the arbiter after that had restarted. It stayed in the cluster, and ended a stream after a pause of 8 s.

**Cause.** A node compared its value with the roster's once, as it started, and a new generation's roster is empty.

**Fix.** It compares again whenever a node that the arbiter has missed returns with another value, and stops with the same error if most listed nodes differ.

| also weighed | why not |
| --- | --- |
| Compare at every change of the roster | A node that is refused is listed for a lease, so it would stop the first node of a sound cluster. |
| While the register is closed, take any node for one that returns | Built, and taken out. An independent test had a stray node merely try to start, which stopped the only sound one with all its programs, three times of three. |
| Keep the value in the register, and have the arbiter refuse | The register may be closed just then, and a change of the value would need a command. |
| Let no new node in until the old ones are back | After a power cut there are none, and every start would wait for a lease. |

**Tests.** `joining::so_is_one_that_is_the_first_at_a_restarted_arbiter`, and `a_node_with_another_give_up_is_refused`.

**Cost.** Such a node runs until the others are back, and what it has started by then is lost with it.

**Still open.** While the register is closed the arbiter cannot name the nodes that it misses, so such a node stays if the others return then.
