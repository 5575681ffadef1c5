# `run` waits in silence on a node that reaches no other

Status: fixed

**How it showed.** On a revoked node, `driftline run 'echo hi'` printed its line and then waited, through `SIGINT` and `SIGTERM`. Found by a tester of operations, on real nodes.

**Cause.** The stage starts on the same node, and such a node saves nothing, so its write has to wait. `run` passes signals on and waits for the stage's report, which is a write too.
Nothing tells `run` why it waits.

**Options.** To exit some time after a signal would kill stages that are only slow to clean up. The roster cannot tell, since a revoked node keeps its last one. Nor can the count of open links, which is also zero on a healthy, idle node.

**Fix.** `run` tries what it needs to know: it writes one byte to a pipe of its own, which is saved only once a second node has it. It does so every 5 s while a stage is on its own node, and at once after an ending signal.
If that takes 5 s it warns, and if a signal has come it exits, which kills the stages. That also covers a node that is paused.

**Test.** `drains::a_signal_ends_run_on_a_node_that_reaches_no_other`, in `crates/cli/tests/programs`.

**Cost.** If overload holds a write of one byte up for 5 s just after a signal, the stages get no time to clean up.
