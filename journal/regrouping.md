# No copy goes until a successor has two

**The problem.** One cut and one death could lose a shared stream's saved bytes. Random seeds hardly ever showed it, since a death must fall within a few round trips of a failover.
Stories that aim their faults at those steps (`lab/sim/tests/stories`) did. Every case on the side of the copies was the same: one copy went while the other had not yet made a second.

| a copy went because | now |
| --- | --- |
| It had lost to a node that it took for the holder. After a swap that nobody answered, each took the other for that. | The verdict says whether it is a nomination or final. Nobody guesses a role. |
| It had lost to a holder that found no heir in 350 ms, and bid alone. | That holder waits, and only inspects the verdict. This is limit I. |
| A nominee with no verdict asked it to yield. | The nominee asks only once it has a second copy. |
| It abdicated to a standby at which a reader waited. | It stays as an outbid copy, and the abdication counts only as a nomination. |

**Options that were weighed, and not built.** A record of the configuration at the arbiter would put the arbiter on the path of every swap. One verdict for a pair of nodes would choose one winner for streams whose readers are on
different sides. A third copy that always votes would slow every read.

**What each change gained.** Each has a scenario in `regrouping::` or `salvaging::` that fails without it. With the first two alone, stories 7702369 and 7703647 still lost everything. Both were the early yield:
the nominee and the old holder reached only each other, the old holder yielded, and the nominee died one round trip before its snapshot would have arrived there. Waiting for a third node would have
stalled two healthy nodes, so the new copy may now be made on the old holder's node, beside the outbid one. That needs verdicts that name a copy and not a node, as `models/regroup.pml` shows with `NAMES_NODE`.
The guard question and three functions that derived second rounds were deleted.

**What went wrong on the way.**

- The copy that an abdicating holder keeps was at first looked up by the successor that it expected. With two standbys the other could inherit. The node then yielded and kept the copy, which won later, and bytes were read twice.
  A sweep found that in one of 10,000 sieges (3210006160), minutes after it had been merged. The estate now names the copy by its ticket.
- The standby that inherits at first bid with the questions in its own ledger. Its holder could have won those already, and it then took itself for deposed (3230016563). The abdication now carries a new question.
- A nominee could yield to its own successor, on the old ground that the holder which it had outbid would drop its copy on losing again. Under the new rule that copy stays, and it went on beside the successor
  (story 3037915, one in 80,000). A nominee now yields to nobody. No model had both yields and nominations then; `regroup.pml` now shows it with `NOMINEE_YIELDS`.
- The checker first excused a wait whenever any copy's node was alone. One of its own tests showed that an isolated standby then excused a hang of the whole stream. It now excuses only a lone holder.

**What the varied stories found.** They add FIFOs, passed ends, loans, drains, a live writer and a failing arbiter. When 30,000 plain stories passed, 6 of 30,000 varied ones still failed. Four of those lay with the copies:

| cause | scenario in `regrouping::` |
| --- | --- |
| A holder whose win was unheard demoted its heir, since its old standby was back. | `an_heir_is_not_demoted_while_its_holders_bid_is_open` |
| A dormant nominee never learnt that its verdict was forgotten, while a reader waited at its standby. | `a_nominee_does_not_sleep_while_a_reader_waits_at_its_standby` |
| A destination said twice that a reader had not come. The second word passed for that reader's close. | none |
| A reader at a stalled holder told the salvage of a later one that it was gone. | none |

The next 70,000 stories found three more, which have no scenario either. A standby that came back just as its holder won was added to the heirs, and the true heir was demoted before the other knew of that (3005406).
A node with two copies gave both the answer to one's canvass, and the other took a living reader for closed (2012617). And a reader at a holder that had just woken told a salvage that it was gone (2013332, 3014915);
it now attaches anew first, which a holder that has been succeeded cannot answer.

A last one (2006472) had a late handover and a forgotten verdict, after which no copy could yield. [A poll](polls.md) now decides such a question.

**The invariant.** The simulator used to excuse a single copy from the first cut to the end of the run. Now, at each of a holder's steps, every saved and unread write has two living copies, or the holder has asked for one, or it has
had under 5 s to notice. That found one more case at once: a standby that died while it was being demoted was never replaced, for as long as the verdict failed to come.

**Cost.** A holder that reaches no other node, with a reader elsewhere, no longer serves its own readers. A node may have two copies of a queue for a second or so.

**Not done.** A nominee still counts the holder that it has outbid as a standby that never answers, where a state of its own would be clearer. Tickets are still voided, and a node that takes over still drops its earlier copies;
neither is needed for safety now, but without them such a copy lingers until it asks the arbiter.
