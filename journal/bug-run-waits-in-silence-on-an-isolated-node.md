# `run` waits in silence on a node that reaches no other

Status: open

**How it showed.** On a revoked node, `driftline run 'echo hi'` printed its line and then waited, through `SIGINT` and `SIGTERM`. Found by a tester of operations, on real nodes.

**Cause.** The stage starts on the same node, and such a node saves nothing, so its write has to wait. `run` passes signals on and waits for the stage's report, which is a write too.
Nothing tells `run` why it waits.

**Fix.** None yet. To exit after a signal without the report would kill stages that are only slow to clean up, so `run` would first have to learn that its node is alone.

**Test.** Expected to fail: `drains::a_signal_ends_run_on_a_node_that_reaches_no_other`, in `crates/cli/tests/programs`.
