# An exception in the Python library gave a reader another stream's bytes

Status: fixed

**How it showed.** A signal handler raised while the library ran, and the program read again. Readers got another stream's bytes, skipped some, hung, or lost
their connection.

**Cause.** The calling thread numbered calls, read the socket and filled buffers, each in several steps. An exception between two left them out of step.

**Fix.** One thread, on which Python runs no signal handler, owns the socket, the numbers, the writes in flight and the bridges of `fileno()`. A caller posts a
job and waits, and holds no lock. Replies to reads and accepts are counted and kept until the next is asked for, and a caller takes bytes in the one line that
returns them. To hang up at every exception was not tried, as it would lose the program's other streams.

On Python 3.10 a handler can also run between the library's own nested returns, where it takes that read's result with it. Only 3.11 was tested.

**Test.** `python/tests/test_interruptions.py`, which raises at every line of each call in turn.

**Cost.** Two changes of thread for each call: with a debug build of the node, the median write of 4 KiB went from 89 to 145 µs, and a read from 69 to 115 µs.
