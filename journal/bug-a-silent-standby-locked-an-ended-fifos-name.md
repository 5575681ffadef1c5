# A silent standby locked the name of a FIFO that had ended

Status: fixed

**Found by** an independent test of the core on real nodes. It was never released.

**How it showed.** Under a `give-up` of 60 s, a node that had only a FIFO's spare copy lost its power. The FIFO took another standby and ended cleanly. The next `open` of its name waited until 60 s after the fault, and then failed twice as `Lost`.

**Cause.** A silent node [keeps its names](bug-a-name-lapses-before-its-streams.md) for as long as its streams, and a standby is a keeper. Nobody told the arbiter that this stream was over.

**Fix.** A holder that releases a name says whether its inbox has ended. If so, the other keepers have the name only while they have leases, as under the default `give-up`. Any later claim takes that back.

| option | why it was not built |
| --- | --- |
| The ending frees the name at once, for all keepers | A standby that has missed the ending can still undo it. |
| The holder releases the name for a standby that it has replaced | A late release could undo that node's later claim, and each winner of a failover would have to know all earlier keepers. |
| The arbiter drops a silent keeper if another has a lease | The FIFO may end before that lease runs out, and the other keeper may be the mere standby. |

**Tests.** `given_up::a_silent_standby_does_not_keep_the_name_of_a_fifo_that_has_ended`, and `ledger::tests::such_a_node_has_the_name_of_a_fifo_that_has_ended_only_for_its_lease`.

**Cost.** One field of a query and one of the ledger, in protocol 51. No message is added. The name is still locked for the rest of the lease, 10 s at most, as in 0.2.0.

**A race was left.** With 14 to 30 tests at a time on seven cores, the first of those tests hung in its second `open` in 4 of 72 runs.
By reading, the new standby's claim reaches the arbiter after the holder's release, and so takes the ending back. Only a holder notes an ending, so the standby's own release does not repeat it.
As an experiment the test waited for that claim before it closed the FIFO, and then passed 160 runs of 160. That wait was not kept, as it would hide the race. A standby that has seen the ending now says so in its release too.
