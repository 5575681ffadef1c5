# A connection that Python has accepted ahead waits for a stalled sharer

Status: open

**How it shows.** A sharer of a listener has called `fileno()`, and then accepts nothing. One connection is made to it all the same, and is not served until that program
accepts or leaves, while other sharers wait for work. If it leaves, the connection is reset.

**Cause.** The descriptor is readable only while an accepted connection is at hand, so that an `accept` after a `select` never waits.

**Fix.** None yet. Bytes can [go back](bug-read-ahead-bytes-miss-the-other-sharers.md), but a backlog cannot take a connection back once its maker has been told of it, and may have written.

To have the descriptor show only what `node.wait` knows was tried in a small program, and does not work. That readiness rests on hints from several desks, which go stale. With one sharer and no fault,
400 connections brought 2,450 false alarms, and the listener was still called ready after the last. A blocking `accept` after each, as in `socketserver`, would stall programs that work today, whether
or not they share the listener. And `connect` would wait for the program's own `accept`, so one that connects to its own event loop's listener before running that loop would hang.
Nor can the library keep that for shared listeners, as it is not told when another process joins one by its name.

A fix needs the protocol to lend connections as it lends bytes: a claim that the connector is not told of until the program accepts, and that is recalled when another sharer asks.

**Test.** `test_fileno_takes_no_connection_from_other_sharers`, in `python/tests/test_endings.py`, is expected to fail.
