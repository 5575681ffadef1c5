# Python dropped an empty message, and joined others

Status: fixed, by [one way of reading at a time](python-reads-one-way-at-a-time.md), which replaced most of what follows. The tests then were `test_sendall_sends_an_empty_message` and the five after it, of which the last is expected to fail.

**How it showed.** In an independent test of the libraries, `sendall(b"")` sent nothing. And after a `read` had run out of time, `receive` gave two messages as one.

**Cause.** `sendall` was a loop over the bytes, and the unread bytes had no bounds.

**Fix.** `sendall` sends an empty message, and the buffer marks the end of each.

A read with a timeout also closed the ends that were passed with the bytes that it kept. The buffer now holds them until their first byte is handed out: `receive` gives them, any other read closes them, and a close or an abort
of the stream does the same to them. A first `fileno()` takes over those ends and the bounds of the messages, which it used to join.

**What remains.** A read with no timeout closes such ends at once, as the kernel's does, since their sender may wait for that before it sends the rest. So they are gone if a signal or an error then ends that read.
And `read` and `readline` skip an empty message, even if they then run out of time. To keep it would make the stream count as readable for a reader of lines, which would then spin.

**What keeping the ends broke.** An independent test found that `dup` forgot them, and that a shutdown for reading left them open, so their peers saw no end. Both now close them:
`test_they_do_not_outlive_a_stream_that_was_duplicated` and `test_nor_a_shutdown_for_reading` failed before. No independent test has tried that last change.
Two tests are expected to fail. The bytes that duplicates share have no place for ends, so `dup` loses them: `test_a_duplicate_does_not_cost_those_ends`.
And a timed read now runs out of time if its sender waits for their close: `test_a_sender_may_wait_for_their_close_in_the_middle_of_a_line`. That is an explicit error, where the old bug was a silent loss.
An independent reading adds that `receive` still gives the kept bytes after that shutdown, without their ends. Expected to fail: `test_nor_does_a_shutdown_cost_those_ends`.
