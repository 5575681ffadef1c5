# The stand-in of `run` was put beside a writer

Status: fixed

**How it showed.** While `run` waited for its drained node, the node of its stage was killed. Only 69 of 189 saved lines were delivered, with status 125. Found by a tester of operations, on real nodes.

**Cause.** The stand-in's node was drawn from all open ones. It is the only reader, so a crash of a node with both took the saved bytes too.

**First fix.** It goes to a node without a stage, as `run` keeps its own free. If there is none, it avoids the last stage. The death of the stand-in's node still ends the pipeline, as that of `run`'s own does.
Two stand-ins were considered and not built: the death of either would be a lost writer of the stages' input, and each would have to be reached before that input could end.

**What that left.** The place is chosen once. A later drain or move can bring a stage and the stand-in together, as it can any writer and reader, and so can the same drain if a stage was on the node of `run`.
The stand-in is also moved, with no regard to the stages, if the chosen node is dead or refuses its user. A tester of the fix found those, on real nodes: after one crash 34 of 221 saved writes were delivered, with status 125.
A drain would have to know which processes to keep apart. That was not tried.

**Fix.** [There is no stand-in any more](run-without-its-node.md). `run` is a process on two nodes, so it no longer matters where the stages are.

**Test.** In `crates/cli/tests/programs`: `drains::saved_writes_outlive_their_writers_node_while_that_of_run_is_drained` and `drains::saved_writes_outlive_a_writer_that_has_moved_beside_run`.
