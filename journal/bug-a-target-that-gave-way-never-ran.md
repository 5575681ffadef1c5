# A target that gave way never ran the process, and a drain said "safe"

Status: fixed

**How it showed.** With the arbiter away, a prepared target told its doubting source to resume. If the source died before it heard that, the target did not
run the process even when the arbiter gave it to it. And a source was called drained while such a target, out of the roster, still needed its commit.

**Cause.** The two settled a doubt backwards. The target could not know whether its word had arrived, so its verdict was worthless.

**Fix.** They settle it forwards. A prepared target answers a doubt with `Holding`, and then keeps its copy whatever the verdict, until the source has spoken
or died. The source commits on that, even though it has asked. Only a target that never got the seal yields. `models/move.pml` has both rules, and fails without either.
A drain waits for every move whose other side may still need this node's word, in the roster or not.

To give way only through the arbiter was weighed, and would have frozen a process after every short cut for as long as the arbiter was down.

**Tests.** `doubting::a_prepared_process_outlives_a_source_that_dies_while_the_two_come_to_terms`,
`doubting::a_source_is_not_drained_while_an_absent_target_may_need_its_commit`, `moving::a_target_that_may_be_committed_to_keeps_its_copy_though_it_loses`.

**Cost.** A new message. Such a move now completes where it was refused, a quarter of a second later. The drain of a node whose partner died in the middle of a
move does not end until that one is restarted.
