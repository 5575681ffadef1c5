# An interrupted Python opening ended a FIFO

Status: fixed. Tests: `test_an_interrupted_opening_goes_to_the_next` and `test_or_else_is_lost`.

**How it showed.** In an independent test of the libraries, a producer died of Ctrl-C while it opened its output. The consumer read an empty report as complete.

**Cause.** An opening that nobody would see was closed in good order.

**Fix.** As [under tokio](bug-a-dropped-opening-ended-a-fifo.md), the next opening of that name takes it over, and it is lost if none comes within 3 s. It is still closed if the program has another such end, as nobody can see that.
