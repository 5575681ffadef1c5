# A dropped opening ended a FIFO cleanly

Status: fixed

**How it showed.** In an independent test of the libraries, a program on tokio was moved while `open_fifo` for writing was in its `select!`. The reader got a clean end with no bytes, and the writer's next opening made a new FIFO that nobody read.

**Cause.** The library closed what a dropped call had opened. A FIFO whose only writer closes has ended.

**Fix.** The next opening of that name and end takes the dropped one over, also after a move, as the next read does a dropped read's bytes. If none comes within 3 s it is lost, so that the other end neither waits for ever nor gets a clean end.
To lose it at once would have made a move visible as an error, and would free the bytes that a dropped reader had let its writer save.

**What is left.** In Python, an `open` that a signal handler's exception interrupts after it has taken effect is closed, as the kernel's would be when its file is collected.

**Test.** `asynchronous::a_dropped_opening_of_a_fifo_goes_to_the_next_or_is_lost`.
