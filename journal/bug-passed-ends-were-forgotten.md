# Passed ends were forgotten, and so lost

Status: fixed

**How it showed.** An independent test on real nodes passed 1,000 ends during a cut of 0.9 s that had a way round, and then moved their carrier. All but 506 failed with `Lost`, and reading ends lost their saved bytes.

**Cause.** A sender names the holder that gave it its receipt as the end's keeper. If the carrier has moved since the read, only a note in its ledger says where the end went. The ledger kept 506 such notes, and a node 4,096 for carriers that had left it.
Without the note the answer is "gone", which is final.

**Fix.** No number ends a note. The older ones are reviewed as [trails](trails.md) are: a question goes to the end's owner, and the note goes once the end's inbox has heard from that. So the notes that stay are bounded by the ends that exist.
To hold the writer back at the bound was the other way. It needs the same question to make room, and would have slowed a carrier to 506 ends a second.

**Cost.** A carrier that has passed over 506 ends sends one review a second.

**Tests.** `deliveries::` in the simulator; the first three failed with the old bound.

## Every other bound and expiry

| table | what follows when an entry goes, or is not made | now |
| --- | --- | --- |
| Grants that are set aside, 256 | Saved bytes were dropped, and `recover` could not give them. | The bound is gone. They count against the budget, and only a lost reader adds one. |
| Nodes that a straggler has named, 16 | It could end with `Lost` while the forgotten node, silent, had its bytes. | The bound is gone. The list is emptied when a holder answers. |
| Retracted claims, 16,384 | The grant goes to `recover`, and not back into the queue. | Kept: no byte goes. |
| Estates and yields, 65,536 each | The other copy needs a verdict. | Kept: it waits. |
| Verdicts that a node has heard, 131,072 | It testifies that it has forgotten the era. | Kept: it never says "unheard". |
| Copies that an inbox went on without, 65,536 | Such a copy may offer its bytes to `recover` as maybe delivered. | Kept. |
| Dead nodes, 4,096, and those declared dead, 16,384 | The node counts as silent. | Kept: it waits. |
| Withdrawn joins, for 30 s, and a FIFO's last 64 departures | A stale join can get a tentative seat, or its writer be reported lost. | Kept: at worst a needless error. |
| The directory's hints | Nothing is concluded from a hint's absence. | Kept. |
| The arbiter's verdicts, 12 eras | It refuses the question, and the copies poll. | Kept. |
| The arbiter's names, and verdicts of one era | A new one is refused. | Kept. |
| The roster's last 4,096 changes | A node is sent the whole roster. | Kept. |

This table is by reading, but for the first row: another independent test lost 59 of 600 records so. Test: `deliveries::no_number_of_lost_sharers_frees_what_was_set_aside`.
