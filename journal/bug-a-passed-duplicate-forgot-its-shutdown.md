# A passed duplicate forgot its shutdown

Status: fixed. Tests: `test_that_shutdown_holds_for_whoever_it_is_passed_to` and the one after it.

**How it showed.** In an independent test of the libraries, a Python stream with a `fileno()` and a duplicate was shut down for writing, and passed. The passed end could write, and the peer got no end.

**Cause.** Such duplicates are one descriptor to the node, which hears only of the last one's shutdown. This came in with the fix that keeps one's shutdown from ending the others.

**Fix.** The library passes a real duplicate that it has shut down in the same ways, and then closes that. An abort after the shutdown no longer counts as a lost writer either.

**Cost.** Three or four more calls for such a pass.
