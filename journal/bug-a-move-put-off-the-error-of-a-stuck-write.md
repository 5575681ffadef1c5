# A move put off the error of a write that could not cross

Status: fixed

**How it showed.** A writer's node passed only small packets. Its write failed after 8.0 s if the reader moved at 3.5 s, and after 4.4 s otherwise.

**Cause.** The clock for stuck frames belongs to a link, and the link to the reader's new node started at zero.

**Fix.** A node whose frames are stuck says so in its probes. The other node then holds back the moves of processes that share a stream with it, until the frames flow or the two have lost each other.
To let the new link inherit the clock was rejected: after a late move, a harmless hiccup on that link would lose a healthy node.

**Test.** `a_move_of_the_reader_does_not_put_off_the_error_of_a_write_that_cannot_cross`.

**Cost.** Such a move waits for as long as the stall lasts and up to 1.25 s more, so it can no longer carry a stream out of that cut. A probe has one more field.
