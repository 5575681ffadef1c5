# A process was lost to its target's crash beside a starved arbiter

Status: fixed

**How it showed.** A campaign of kills on badly oversubscribed cores lost processes in moves, as it does at `b43c8858`. In the one history that we read, a move's target was killed after the seal and before it had the process. The source asked for a verdict, and gave the process up 0.4 s later,
once the target had restarted. A member of the arbiter had restarted 0.2 s before. The checker reported promise 19.

**Cause.** A source does that when the arbiter refuses its question and the target is dead. The members counted one that had not answered for 1.5 s as having lost its vote. So with one restarted and another starved,
the restarted one and the third founded a new generation, which refuses every old question. That history does not record generations, but the same order of events on real members got `Refused`.

**Options,** compared by reasoning.

| option | result |
| --- | --- |
| Wait longer for the silent member, say 30 s | Starvation has no bound, so this only makes the loss rarer. |
| The new generation inherits the survivor's ledger | That may lag, so it would have to refuse every question for which it has no verdict. This was one. |
| Answer only once most members have applied a command, and inherit the latest ledger | A round trip more for each verdict, and the two that had it may be just the restarted and the silent one. |
| **Found only when the old generation cannot get its quorum back** | Chosen. |

**Fix.** A member remembers the last status of one that has fallen silent, until it answers or its port is found closed. While such members could complete a quorum, nobody founds.
One that was never seen in the generation is not waited for.

**A second cause** showed when a slow disk held a member of another test up for 100 s. Its ledger then lagged by more than etcd keeps of the log, so it restarted its etcd and gave up its vote. Beside one real restart
that would end the generation. It now keeps its etcd, and fetches only the ledger.

**Cost.** If a member's machine is off and a second member restarts, the arbiter is down until the first is back, or an operator restarts the third. It used to recover by itself, and forget. The log says what to do.
The history's checker counts a restarted member as silent for that long.

**What still starts a generation** is the loss of most members' memory before they are caught up, which is limit B. An etcd that has applied nothing for 10 s while its own supervisor ran and the others served is
restarted as hung, and so are all after 30 s in which most answer each other and nothing is decided.

**Tests.** `faults::a_member_restarts_while_another_gets_no_core` failed before the fix. `faults::a_second_restart_ends_the_wait_for_a_silent_member` is the operator's way out.
`faults::a_member_that_has_missed_more_than_the_log_holds_keeps_its_vote` is for the second cause.
`partitions::a_member_restarts_while_the_leader_is_isolated` used to require a new generation, and now requires the old one.
