# A name had two owners, and nobody was told

Status: fixed

**How it showed.** A second FIFO, socket or listener was made under a name that was in use. The first one's reader waited for ever, or callers were split
between two listeners. The history's checker excused it, and the simulator did not look.

**Causes and cures.**

| the name was freed by | cure |
| --- | --- |
| A demoted or beaten copy, which released it before the arbiter had counted the next keepers. | It hands the name on, as a move does, and meanwhile sends joiners to the inbox. |
| A handing-on that overtook the commit, and was answered by a node that had nothing yet. | The answer waits while a prepared move or a swap may bring the endpoint. |
| A restarted arbiter, which held names back only once an old node had returned. | A member that has run before says so in its first command. |
| A neighbour that joined a new listener and closed it, before the arbiter's answer had reached its maker. | A release voids the answer that it overtakes, and the maker keeps the name anew. |
| A lease that ran out. | No cure is possible, as a dead node's names must become free. So the old endpoint is fenced. |

An endpoint whose name is another's is *displaced*. A listener's descriptors fail as `Lost` for good, and its station signs out, so that callers who
remember it ask the arbiter again. An inbox loses only the name and counts one lost writer: saved bytes are delivered, and then `WriterLost`.

The new rule in the simulator found one more way: joining a listener succeeded although the arbiter had not answered. It now tries again.

The fence made an outbound door try its `accept` again for ever, unseen. A door that has lost its name now says so in the log and closes.

The checker at first took any later call on the name for a rival, also one that had found the name in use. It no longer does. It still
reports a false alarm when an older listener takes its name back from a newer one that has lapsed too.

**Tests.** `doors::a_door_whose_name_has_gone_to_another_closes`; `naming::*` in the simulator's scenarios; `world/naming.rs`, checked at every step of every run;
`faults::a_restarted_arbiter_holds_names_back_though_a_newcomer_is_first`; `connections::a_name_gets_a_second_listener_only_if_it_has_lapsed` and the two after it.

**Cost.** Two small frames for each demotion of a named inbox's standby. A restarted arbiter holds free names back for 4 s even if no node is left.
The ledger, a listener and the arbiter's log each have a new field or command.
