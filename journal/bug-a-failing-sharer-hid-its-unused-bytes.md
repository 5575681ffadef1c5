# A failing sharer hid the bytes that it had read ahead

Status: fixed

**Found by** an independent test of the libraries.

**How it showed.** A Python worker read one line of 1,000 from a shared FIFO, and left its `with` by an exception. The other sharer got a clean end. After a `close` it got `WriterLost`, as it should.

**Cause.** Both libraries told the node of unused bytes only at an orderly end. The node had long taken those reads for used.

**Fix.** An abort first lets the descriptor's read end, and then forfeits what is unused. Python's `Node.abort`, and so an uncaught exception, sends the same before it hangs up, without waiting for the answer.
A loan is left to the node, which sets it aside for `recover`.

**Tests.** `test_they_hear_of_lines_that_a_failing_sharer_has_read_ahead` and `asynchronous::an_aborted_sharer_tells_the_others_of_a_dropped_reads_bytes`.

**Cost.** `Node.abort` looks through the program's objects for endpoints, as `close` does.
