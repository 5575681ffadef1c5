# A dropped `recover` loses its bytes

Status: fixed. Tests: `asynchronous::a_dropped_recovery_leaves_no_clean_end` and the one after it, and `test_the_bytes_of_an_interrupted_recovery_leave_no_clean_end`.

**How it shows.** In an independent test of the libraries, a sharer's node died, and a tokio program's `recover` then lost a `select!`. The program closed the stream. The 1,000 bytes were gone, and the other sharer got a clean end.

**Cause.** The answer waits for the next `recover`. A close or an exit tells the other sharers of an untaken read, but discards an untaken recovery without a word.

**Fix.** A recovery is treated as a read: a close, a drop, an abort, a half-close and an exit wait for it, and tell the other sharers if it is untaken. `spawn` refuses the stream as busy.

**The same mistake elsewhere.** Python discarded an interrupted `recover` in silence too, and both libraries an untaken empty message.

**Cost.** None.
