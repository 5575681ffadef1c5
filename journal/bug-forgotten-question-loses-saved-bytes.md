# A question that the arbiter has forgotten costs a shared stream its saved bytes

Status: partly fixed

**How it shows.** A shared stream's holder and standby are parted by a pause or a cut, a reader may be away from the holder, and the arbiter has just lost its memory.
The readers get `Lost` in place of the saved bytes, though both copies live. About 3 in 10,000 of the simulator's seeds met it.

**Cause.** A holder that has lost its last reader's node gives up, and later tells its standby only that it has no such inbox. It might have gone on alone before that, so the
standby needs a verdict. The new generation refuses the question, and the standby drops its copy.

**Fix.** Such a holder abdicates: it tells its only standby that it never went on alone, and remembers that for ten minutes. [succession.pml](../models/succession.pml) checks the rule.
At first it still said "gone" to a reader that woke on the standby's node, a moment before that inherited the bytes, so one pause lost them. Now it sends such a reader back to its own node.

**Left.** A holder with two standbys cannot abdicate, since the other may win a verdict. That is about 1 in 10,000 seeds. The standbys would have to agree between them, for which there was no time.

**Tests.** `no_verdict::a_holder_that_has_given_up_leaves_the_inbox_to_its_standby_when_it_is_back` and `surviving_copy::a_reader_that_wakes_beside_the_only_copy_gets_its_bytes`.
`a_forgotten_question_ends_the_wait_for_a_verdict` in
`crates/sim/tests/scenarios/known.rs` shows what is left, and is asserted to fail.

**Cost.** The protocol has changed.
