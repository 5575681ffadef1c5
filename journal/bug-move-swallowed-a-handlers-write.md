# A move swallowed a signal handler's write

Status: fixed

**How it showed.** A move cut a write of 16 MiB, and a handler wrote 8 bytes before it began again. Those vanished, and 8 others came twice.

**Cause.** The node skips what it has saved of the thread's next write, and took the handler's for the repeated one.

**Fix.** Handled signals stay blocked until the thread is back inside its call. A signal then interrupts the write as it would on a pipe. Detaching from the thread at that point was tried first, and cut the write short, since the kernel wakes it as for a signal.

**Test.** `signals::a_handler_that_writes_in_the_middle_of_a_moved_write_loses_nothing`.

**Cost.** None.
