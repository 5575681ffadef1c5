# An interrupt let a later stage publish a part

Status: fixed

**Found by** an independent test of unmodified programs: with 4% of packets lost, 4 of 180 interrupts replaced a good file with half a result.

**Cause.** `run` sent each stage its own signal. The first could die, and its output end cleanly, before the last had heard. Only `kill 0` held the ends of streams back until every stage had had it.

**Fix.** Every signal of `run`'s, and a job's `cancel`, goes the way of `kill 0`. Each signal's number counts as a sender of its own, so a `SIGKILL` never waits for an earlier `SIGINT` to reach a node that is cut off.

To keep the old order and put a "signal 0" of the relay before and after it needed no change on the nodes. It fails for jobs: one keeper can relay the second mark before the other's signal has arrived.

An independent test of that fix found the same race one step earlier, in 4 of 80 interrupts with no fault: `producer | driftline run ...`, where Ctrl-C ends the producer. The end of an input of the caller's now waits until the stages have had every signal that `run` had been sent by then.

**Tests.** In `kill_on_loss`: `nor_does_one_of_a_line_that_is_interrupted_or_a_job_that_is_cancelled` and `nor_does_the_first_stage_if_the_same_interrupt_has_ended_its_callers_pipe`.
The first form of the first paused the last stage's warden, and passed without the fix, since the end of an input goes through the warden too.

**Cost.** A stage that a signal ends keeps its streams for one more round trip. While a cluster speaks protocol 50, signals go the old way.
