# A `run` that waits after a drain heeds neither signals nor losses

Status: partly fixed

**How it showed.** With its node back and the arbiter down, `run` outlived `SIGINT` and `SIGTERM`. And while it waits for its node it says nothing of a stage whose node has died. Found by a tester of operations, on real nodes.

**Cause.** The loop that asks for the stand-in looked at no signal and had no end. The lines to the stages are with the stand-in, and a drained node takes no process that could read them.

**Fix.** One loop now waits for a node and for the stand-in, heeds signals, and ends with the stand-in's ten minutes. The late report is open: it needs a way to ask the stand-in through the control socket.
No byte is lost by it, and the loss is reported as soon as the streams are back.

**Test.** In `crates/cli/tests/programs`: `drains::an_interrupt_ends_the_stages_while_run_waits_for_the_arbiter`. Expected to fail: `drains::a_lost_stage_is_reported_while_run_waits_for_its_node`.

**Cost.** None.
