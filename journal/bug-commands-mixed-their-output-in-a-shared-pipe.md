# Commands mixed their output in a shared pipe

Status: fixed, but for the cases under "What is left"

**Found by** an independent test of `run` and make.

**How it showed.** With `make -j4` into a slow reader, about 280 of 20,000 lines were torn, and 185,000 of 200,000 lines that a `flock` guarded were out of place. With `3>&1`, a sixth of 2,000 lines were.

**Cause.** A write returned once it was saved, and each command then copied its own queue to the caller's descriptor, up to 256 KiB at a time. A pipe keeps only 4 KiB whole, and the queues had no order among them.

**Fix.** Each write to one of the caller's descriptors carries a label. `run` makes it in one call, and answers on the stage's line. Only then does the program's call return.

Such a write may wait for room after it is saved, where a pipe's could still be interrupted. So the stage recalls it on a signal, or at once if it is non-blocking. `run` drops it if the descriptor is full and none of it is there yet,
and the program gets `EINTR` or `EAGAIN`. `run` writes through a non-blocking opening of its own, since `poll` calls a pipe full while its last page still has room.

| option | outcome |
| --- | --- |
| Cut what is copied at the ends of writes | Not built. It cures the tearing, and not the order. |
| Empty the queue before an unlock | Not built. A lock can be a directory, a FIFO or a socket too. |
| Wait until the core says that the write was read, and return on a signal | Not built. An alarm that is meant to end a blocked write would be used up, and the next write would wait for ever. |

`run`'s advice about small writes now comes only on a terminal or with `--verbose`, since under `2>&1` it was part of the output.

At first a recall that found room was answered at once. Under a timer, stderr then overtook stdout in 3 of the 200 lines of `habits::crossed`. A recall is now judged only when the copying has to wait.

A write that was saved also succeeded if the caller's reader left without it, since the news of that could overtake `run`'s answer. An independent test found that. `run` now says on the same line that it copies no more.
Tests: `callers::a_signal_lets_no_write_overtake_another` and `a_write_fails_if_its_reader_leaves_without_it`.

A socket or a terminal at first got 4 KiB at a time, and only while `poll` found room. An independent test found that this tore longer lines, split messages, and filled a Unix socket only to a quarter.
Each now gets the whole write. If a terminal stalls in the middle of one, a recall is answered as for a full pipe; at first no signal could end that program.
Tests: `callers::a_socket_or_a_terminal_gets_each_write_whole` and `a_signal_ends_a_program_whose_terminal_has_stalled`.

A recalled write that was partly in a full pipe at first returned its whole count, and the rest followed, so a lock's next holder could get into it. `run` now says how much it has copied.
If a handler is due, or the write must not wait, that is the count. Otherwise the rest is sent again, and the thread waits for it. A write to a stalled terminal is ended by a signal to the thread that makes it.
To give every such write its short count was tried first, and failed `whole_writes::a_writer_that_is_killed_leaves_no_part_of_a_write`.
Tests: `callers::a_long_write_that_a_signal_ends_counts_only_what_is_in_the_callers_pipe` and `short_writes::`.

The rest of a killed writer's write kept `run` from ending, while its caller waited for that before it read. `run` now enlarges the pipe: `short_writes::run_ends_with_a_writer_that_is_killed_in_a_long_write`.
At a socket, or if the pipe would pass `fs.pipe-max-size`, it took a second signal. A `run` that has been told to end now drops the rest, as the kernel does: `so_it_does_if_that_was_to_a_socket`.

**What is left.** It still waits there if the line kills its own writer, since a write is promised whole to a reader that lives. To return, and send the rest later, would mix that with the next command's output.
Expected to fail: `short_writes::and_if_the_line_has_killed_that_writer`.
Buffered writes have no labels, and `run` cuts them at the ends of lines.

**Test.** `callers::commands_that_share_a_pipe_do_not_tear_each_others_lines`, `what_is_written_under_a_lock_comes_before_the_next_holders`, `descriptors_that_lead_to_one_file_keep_their_order` and
`a_write_that_finds_the_callers_pipe_full_can_be_given_up`. The first three fail at 9078b33a, and the last hangs there.
`drains::saved_writes_outlive_a_writer_that_has_moved_beside_run` needed writes to return while the caller's pipe was full, so it now buffers them.

**Cost.** A second round trip for each write to the caller's own outputs. A stage waits in such a write while `run` is stopped.
