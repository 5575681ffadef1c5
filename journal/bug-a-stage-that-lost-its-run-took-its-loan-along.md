# A stage that had lost its `run` took its loan along

Status: fixed

**How it showed.** Python programs and stages with `--buffered-writes` shared a FIFO, and a node was paused. 984 records reached nobody, and the other readers had an error before their end.
That run was not kept. Of 180 like it, those lost records in which a stage was killed, and none in which every sharer lived.

**Cause.** The paused node was that of a stage's `run`, and was given up after 4.4 s. The stage, on a healthy node, then died at once, and with it what its program had not read of its loan.
The inbox could only set the whole loan aside for `recover`, which an unmodified program never calls. `kill -9` of `run` did the same.

**Fix.** Such a stage kills its program, takes the unread bytes out of the pipe, and offers them back just before it dies. It does not wait for the answer.

**What cannot be helped.** If the stage's own node is the one that is given up, or the loan has been overtaken, nobody can put its bytes back in order. They lie aside, and the other readers are told.

**Test.** `fifos::so_they_do_if_it_is_killed_because_its_run_is_lost`, in `crates/cli/tests/programs`.

**Cost.** The peers of such a stage hear of its loss up to 10 ms later.
