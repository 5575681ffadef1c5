# A descriptor lacks what `readline` holds

Status: closed. The pool that is described here is [gone](python-reads-one-way-at-a-time.md), and what remains is what CPython does. The tests then were `test_a_descriptor_shows_what_a_later_readline_has_left` and the two after it, of which the last is expected to fail; `test_a_duplicate_gets_what_readline_has_left` and the two after it.

**How it showed.** In an independent test, a Python program called `select` and `readline`, and gave the stream to a child as its input. The child read 10,000 of 20,000 bytes, and a clean end.

**Cause.** What `readline` had left went into the descriptor only at the first `fileno()`, and never into that of a duplicate whose original was open.

**Fix.** After `fileno()`, `readline` peeks at the socket and takes only its line. What it read ahead before a `dup` is lent to the duplicate's descriptor. The others fetch back as much as they read, and all of it when the duplicate closes.

**Wrong guesses.** To give those bytes to the duplicate for good lost them if it wanted a descriptor only for writing. To keep them from it hid them from its child.

**Cost.** One job of the library's thread for each line of a stream with a `fileno()`: 330 to 480 µs for a line of 50 bytes, against 16 to 23 µs, in three runs each on a debug node and busy cores.

**What remains.** The half line of a read that has run out of time stays with the stream. In the descriptor it would keep `select` from ever waiting for the rest.
And a duplicate's child that has yet to read when the duplicate is closed misses the lent bytes, which go back to the original: the library cannot tell whether that child will ever read.

In an independent test on shared cores, 50,000 lines of a stream with a `fileno()` took 20.8 s, against 0.29 s before `348d6fa5`.
