# Python dropped an empty message, and joined others

Status: partly fixed. Tests: `test_sendall_sends_an_empty_message` and the five after it, of which the last is expected to fail.

**How it showed.** In an independent test of the libraries, `sendall(b"")` sent nothing. And after a `read` had run out of time, `receive` gave two messages as one.

**Cause.** `sendall` was a loop over the bytes, and the unread bytes had no bounds.

**Fix.** `sendall` sends an empty message, and the buffer marks the end of each.

A read with a timeout also closed the ends that were passed with the bytes that it kept. The buffer now holds them until their first byte is handed out: `receive` gives them, any other read closes them, and a close or an abort
of the stream does the same to them. A first `fileno()` takes over those ends and the bounds of the messages, which it used to join.

**What remains.** A read with no timeout closes such ends at once, as the kernel's does, since their sender may wait for that before it sends the rest. So they are gone if a signal or an error then ends that read.
And `read` and `readline` skip an empty message, even if they then run out of time. To keep it would make the stream count as readable for a reader of lines, which would then spin.
