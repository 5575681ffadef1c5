# A lost worker closed its connection cleanly

Status: fixed

**How it showed.** When a `serve` worker was killed, its TCP client got half an answer and a clean end.

**Cause.** A program's files close when it is killed with its warden, and the node passed that on before it saw that the warden had gone. And a stage that had failed
gave up only its standard output, and not even that while a read of the same socket was in progress; its exit then closed everything in good order.

**Fix.** Before an output is ended, the warden has to answer, which shows that it outlived the close. If the program is exiting, the answer waits for its status, and a
connection whose program was killed by a signal is reset. A stage that has failed dies, which loses all its streams.

**Test.** `serve::a_worker_that_is_killed_in_mid_answer_resets_its_connection`, in `crates/cli/tests/programs`.

**Cost.** One exchange with the warden for each output. A stage's saved state has changed. A worker whose program exits with 129 to 192 (but 141) counts as killed.
