# An interrupted read made an empty stream readable

Status: fixed

**Found by** an independent test of the libraries.

**How it showed.** After a signal handler's exception had ended a Python read, `node.wait` called the empty stream readable, and `spawn` refused it as busy.

**Cause.** The stream took a read that it had asked for, and whose end it had not seen, for one that had brought something.

**Fix.** In that state it asks the library's thread, which answers once the cancelled call has ended.

**Test.** `test_an_interrupted_read_does_not_make_a_stream_readable`.

**Cost.** None.
