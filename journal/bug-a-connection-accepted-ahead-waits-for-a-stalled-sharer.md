# A connection that Python has accepted ahead waits for a stalled sharer

Status: open

**How it shows.** A sharer of a listener has called `fileno()`, and then accepts nothing. One connection is made to it all the same, and is not served until that program
accepts or leaves, while other sharers wait for work. If it leaves, the connection is reset.

**Cause.** The descriptor is readable only while an accepted connection is at hand, so that an `accept` after a `select` never waits.

**Fix.** None was tried. Bytes can [go back](bug-read-ahead-bytes-miss-the-other-sharers.md), but a backlog cannot take a connection back. The descriptor could show only that the listener
is ready. Then `connect` would wait for the program's own `accept`, and a program that connects to its own event loop's listener before running that loop would hang.

**Test.** `test_fileno_takes_no_connection_from_other_sharers`, in `python/tests/test_endings.py`, is expected to fail.
