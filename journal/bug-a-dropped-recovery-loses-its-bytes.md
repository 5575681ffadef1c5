# A dropped `recover` loses its bytes

Status: open. Test: `asynchronous::known_issue_a_dropped_recovery_leaves_no_clean_end`, which is expected to fail.

**How it shows.** In an independent test of the libraries, a sharer's node died, and a tokio program's `recover` then lost a `select!`. The program closed the stream. The 1,000 bytes were gone, and the other sharer got a clean end.

**Cause.** The answer waits for the next `recover`. A close or an exit tells the other sharers of an untaken read, but discards an untaken recovery without a word.

**Fix.** None has been tried. `poll_forsaken`, `begin_exit` and `Slot::takes` in `client/src/session/books.rs` would have to treat it as a read.
