# An abort closed unread ends cleanly

Status: fixed. Test: `test_an_abort_loses_the_ends_that_were_read_ahead`.

**How it showed.** In an independent test of the libraries, a Python server that had used `select` died before it read a request. The pipe that came with that ended cleanly.

**Cause.** Ends that had been read ahead were closed in good order, however their stream ended. Rust did the same with those of a dropped read.

**Fix.** They are lost with their stream.
