# A question that the arbiter has forgotten costs a shared stream its saved bytes

Status: fixed

**How it shows.** A shared stream's holder and standby are parted by a pause or a cut, a reader may be away from the holder, and the arbiter has just lost its memory.
The readers get `Lost` in place of the saved bytes, though both copies live. About 3 in 10,000 of the simulator's seeds met it.

**Cause.** A holder that has lost its last reader's node gives up, and later tells its standby only that it has no such inbox. It might have gone on alone before that, so the
standby needs a verdict. The new generation refuses the question, and the standby drops its copy.

**Fix.** Such a holder abdicates: it tells its only standby that it never went on alone, and remembers that for ten minutes. [succession.pml](../models/succession.pml) checks the rule.
At first it still said "gone" to a reader that woke on the standby's node, a moment before that inherited the bytes, so one pause lost them. Now it sends such a reader back to its own node.

**Two standbys.** The other may have won a verdict, so at first such a holder could not abdicate. Now it remembers its standbys (`estates.rs`). The first that can get no verdict *petitions*, the others are told to *resign*,
and once each has said that it never took over, the first inherits. Until then the stream waits. If one of them is dead, the bytes are [offered for recovery](bug-no-verdict-loses-saved-bytes.md).
[estate.pml](../models/estate.pml) checks the rule. Four more ways to lose the bytes showed on the way, and are closed:

- A node that had given out a ticket and never got the seed said "gone", and not that it had never taken over.
- A copy that had given up forgot so after ten minutes. Now it remembers for as long as the other's node may come back, up to 65,536 such copies on a node.
- A standby that took over asked after a reader at the node that it had left, though the reader had answered from its new one.
- A winner whose second round was forgotten waited for ever, if the old holder had given up or had gone on.

**Tests.** In `no_verdict.rs`: `a_holder_that_has_given_up_leaves_the_inbox_to_its_standby_when_it_is_back`, `…_to_one_of_two_standbys`, `no_standby_inherits_while_another_is_out_of_reach`,
`a_standby_that_was_never_seeded_yields` and `a_winner_whose_second_round_is_long_over_does_not_wait_for_ever`. And `surviving_copy::a_reader_that_wakes_beside_the_only_copy_gets_its_bytes`.

**Cost.** The protocol has changed.
