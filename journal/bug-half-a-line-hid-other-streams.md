# Half a line hid every other stream from a wait

Status: fixed. Test: `test_half_a_line_hides_no_other_stream_from_a_wait`.

**How it showed.** In an independent test of the libraries, one client sent half a line, and a Python server heard of no other client any more.

**Cause.** If the library held bytes of any stream, `wait` did not ask the node about the rest. Rust had the same shortcut.

**Fix.** Both ask, without waiting. A stream with half a line is still readable, since a `recv` would not wait.
