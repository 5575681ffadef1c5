# A FIFO ended cleanly after the loss of an earlier stage, or a killed program

Status: fixed

**How it showed.** With `run --stdout-fifo out 'a | b'`, the crash of the first stage's node gave the FIFO's readers half an output and a clean end. So did a `SIGKILL` for the program of any stage.
Those readers never see the status of the writing `run`. Found by a tester of the clients, on real nodes.

**Cause.** A program can only be shown an end of its input, and then closes its output as usual. The stage passed that close on, though it knew of the loss. Only a worker of `serve` looked at how its program had ended.

**Fix.** Each stage of such a pipeline gives its output up as lost, in place of closing it, if one of its inputs has failed or its program was killed by a signal other than `SIGPIPE`.
So the loss travels down to the FIFO. A status of 128 plus a signal counts as that signal, as a shell reports it so. The status of `run` is still the killed stage's.

**Test.** In `fifos::`: `so_it_does_if_an_earlier_stage_of_that_writer_is_lost` and `or_if_one_of_its_programs_is_killed_but_not_if_that_only_fails`.

**Cost.** The stages after a killed one each print that their input failed. A stage's plan and state have new fields.
