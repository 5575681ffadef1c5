# A passed stream lacked the bytes that `readline` held

Status: fixed. Test: `test_a_stream_is_not_passed_while_readline_holds_its_bytes`, which failed before the fix.

**How it showed.** In an independent test of the libraries, a Python program read a request's first line and passed the connection to a worker. That got none of the body, and a clean end.

**Cause.** A pass asked only the socket behind `fileno()` for unread bytes, and not the stream's own buffer, as `spawn` does.

**Fix.** It fails with `EBUSY` while the stream holds any. At first one that might be shared was left alone, which missed every stream that had itself been passed or inherited.

**A `dup`** had the same gap, and a pass of the duplicate escaped the check. To refuse it would break programs that duplicate a connection only to write to it. So the bytes go into a pool, from which each of the two takes what it reads.
The last to leave forfeits the rest, and neither is passed while any remain. Tests: `test_a_duplicate_gets_what_readline_has_left` and the two after it.
At first a duplicate's `fileno()` took the whole pool, and an independent test lost half a body to one that was only written to. Now only the original's does, or the last reader's. As with a buffered file, any other descriptor lacks those bytes.

**Cost.** A program that passes such a stream only to have it written to must first read what it holds, or pass it before its first `readline`.
