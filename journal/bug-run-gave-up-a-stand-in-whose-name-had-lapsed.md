# `run` gave up a stand-in whose name had lapsed

Status: fixed

**How it showed.** The stand-in's node was cut off from the arbiter alone for 13 s. `run`, whose node was restarted meanwhile, ended with `nothing has the name` and lost its output. Found by a tester of operations, on real nodes.

**Cause.** A name lapses with its node's lease, and comes back with the next. `run` took the first refusal for the stand-in's death.

**First fix.** It says that the stages are out of reach, and tries again for as long as the stand-in waits. A restarted node cannot tell a dead node from one that the roster has dropped, so every 30 s `run` looks for
the stand-in and for its stages, which would have died with that. It gives up only if it finds none. So a longer lapse still ends a pipeline whose stages have all exited, or are out of its node's sight too.

**Fix.** [There is no stand-in any more](run-without-its-node.md). `run` never lets go of its streams, and needs a name only for the moment in which it takes one more node.

**Test.** In `crates/cli/tests/programs`: `drains::run_needs_no_name_on_the_nodes_that_it_has_gone_to`.
