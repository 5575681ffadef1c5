# A descriptor lacks what `readline` holds

Status: open. Test: `test_a_descriptor_shows_what_a_later_readline_has_left`, which is expected to fail.

**How it shows.** In an independent test, a Python program called `select` and `readline`, and gave the stream to a child as its input. The child read 10,000 of 20,000 bytes, and a clean end.

**Cause.** What `readline` has left goes into the descriptor only at the first `fileno()`. Later it stays with the stream, whose own reads still get it.

**Fix.** None has been tried. After `fileno()`, `readline` could peek at the socket and take only its line, at the cost of one job for each line.
