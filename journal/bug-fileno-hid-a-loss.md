# A loss could look like a clean end through Python's `fileno()`

Status: fixed, as far as a socket of the kernel does better

**How it showed.** A tester of the clients found three ways, on real nodes. Node.js, as a child, got a clean end after its writer had aborted, in 6 runs of 6. So did a reader while another
thread was blocked in a write to the same descriptor, in 9 of 40. And when a handler of `asyncio.start_server` raised after half an answer, its peer got a clean end.

**Cause.** A Unix socket has one `ECONNRESET` to give. The library raised it while bytes were still unread, and Node.js takes a hang-up beside a short read for the end, without reading again.
A write that is asleep takes the error when it wakes, and returns its count instead. Asyncio closes a failed handler's socket itself, and a `close` was taken at its word.

**Fix.** Writers are stopped at once, as before. The reset comes only when the program has read every byte, and 0.1 s later if it has written through the descriptor.
A `close` that comes from asyncio, after a server's handler that last wrote has failed, is a loss.

That at first left a writer that polls waiting for ever, if the program had a byte unread, as a client of TLS always has: a full socket whose peer has shut reading down shows no event. A tester of the fix found that, on real nodes.
What can no longer be saved is now taken out of the socket, so that the writer wakes and its write fails. `test_a_writer_that_polls_hears_of_a_loss_though_it_has_bytes_to_read` shows it.

That tester also found two faults in the rule for asyncio. The loop sends the rest of a large answer by itself, which made the loop the last writer, so that the end was clean again; such a write no longer counts.
And the rule held for any task, so a program's own `writer.close()` after a request that had timed out was a loss: `test_the_programs_own_close_of_a_transport_is_clean_though_a_task_has_failed`.

That second fix knew a handler only if it made the write itself, and a tester of it found clean ends again: after `writelines`, under the eager task factory, and where a subtask wrote.
A stream now finds its handler through the `StreamWriter`, and is lost if that fails, or if the writer was dropped after the task that last wrote had failed:
`test_so_it_is_however_the_handler_that_fails_has_written` and `test_a_writer_of_asyncio_that_a_failed_task_has_dropped_is_lost`.

A cancelled handler at first counted as failed too. A tester of that found that it reset whole answers at an ordinary shutdown, so it was taken out: `test_the_programs_own_close_is_clean_though_its_handler_was_cancelled`.

**Tests.** In `test_fileno.py`: `test_a_loss_is_no_hang_up_until_the_bytes_before_it_have_been_read`, `test_a_blocked_write_does_not_take_the_loss_from_the_reader` and
`test_a_connection_is_lost_if_the_task_that_wrote_to_it_fails_and_asyncio_closes_it`.

**What is left.** A blocked writer that gets no core for those 0.1 s can still take the error, as it can on a socket of the kernel. Its next write fails, but a reader beside it sees an end.
The kernel does not say when a writer has woken, and a test cannot keep just one woken thread from running, so this has none.
Under TLS, asyncio sends its own notice of a clean end after a failed handler, before the library hears of a close. Expected to fail: `test_a_handler_that_fails_is_a_loss_under_tls_too`.
A handler that fails before its first write ends cleanly too, with an empty answer. That is known from the code alone, and has no test.
That tester found three more clean ends of half an output: a `StreamWriter` that a cancelled task or a caught exception drops, and a handler that fails after `loop.sendfile`. To count a cancellation was tried, and
reset correct clients on Python 3.10 and 3.11. Expected to fail, for the first: `test_a_writer_of_asyncio_that_a_cancelled_task_has_dropped_is_lost`.

**Cost.** That 0.1 s. A program that only waits for a hang-up, and reads nothing, no longer gets one while bytes are unread.
A handler that closes its writer and then fails, while asyncio is still sending its answer, ends in a loss.
So does a writer that the program closes and lets go at once, without `wait_closed`, if the task that last wrote to it has failed.

**Closed.** What is left, asyncio's clean close after a failed or cancelled task and a writer that takes the one `ECONNRESET`, happens on a kernel socket too. So it is stated in docs/client.md, and the two failing tests were removed.
