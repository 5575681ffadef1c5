# A `run` that waits after a drain heeds neither signals nor losses

Status: fixed

**How it showed.** With its node back and the arbiter down, `run` outlived `SIGINT` and `SIGTERM`. And while it waits for its node it says nothing of a stage whose node has died. Found by a tester of operations, on real nodes.

**Cause.** The loop that asks for the stand-in looked at no signal and had no end. The lines to the stages are with the stand-in, and a drained node takes no process that could read them.

**First fix.** One loop now waits for a node and for the stand-in, heeds signals, and ends with the stand-in's ten minutes. The late report is open: it needs a way to ask the stand-in through the control socket.
No byte is lost by it, and the loss is reported as soon as the streams are back.

**Fix.** [There is no stand-in any more](run-without-its-node.md). `run` does not wait, and keeps its lines to the stages.

**Test.** In `crates/cli/tests/programs`: `drains::a_lost_stage_is_reported_while_the_node_of_run_is_drained`, and the three that begin with `drains::an_interrupt_ends_the_stages`.
