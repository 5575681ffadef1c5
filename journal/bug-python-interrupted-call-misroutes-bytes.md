# An exception in the Python library gave a reader another stream's bytes

Status: fixed

**How it showed.** A signal handler raised while the library ran, and the program read again. Readers got another stream's bytes, skipped some, hung, or lost
their connection.

**Cause.** The calling thread numbered calls, read the socket and filled buffers, each in several steps. An exception between two left them out of step.

**Fix.** One thread, on which Python runs no signal handler, owns the socket, the numbers, the writes in flight and the bridges of `fileno()`. A caller posts a
job and waits, and holds no lock. Replies to reads and accepts are counted and kept until the next is asked for, and a caller takes bytes in the one line that
returns them. To hang up at every exception was not tried, as it would lose the program's other streams.

At first `receive` [still lost messages](bug-signal-as-a-read-returns-loses-its-bytes.md).

**The last return.** Python 3.10 runs a handler after every return, also the last one into the program, and its exception took that read's result with it. Later versions do the same
if the read is called from C or with `*arguments`, and the kernel's sockets do it on every version. The library cannot catch that exception. Nor can it put the bytes back afterwards,
since C code such as `BufferedReader` may have kept them, and they would be delivered twice.

So the library wraps the program's handlers, and notes each instruction that calls for a read. A handler that is due at one of those runs at the interpreter's next check instead, by a pending call.
To raise the signal again would have told asyncio of it twice. `signal.signal` and `signal.getsignal` hide the wrappers, so `asyncio.run` and `unittest` still find the default handler of Ctrl-C.
If the C code goes on to wait for something else, no check comes, so the signal is then sent again after 50 ms.

Under a timer of 200 µs, no byte was lost in over 15,000 interruptions on each of 3.10 to 3.13, with reads that were called from C or with `*arguments`.

**Test.** `python/tests/test_interruptions.py`, which raises at every line of each call in turn, and `test_an_exception_just_as_a_read_returns_loses_no_byte` in it.

**Cost.** Two changes of thread for each call: with a debug build of the node, the median write of 4 KiB went from 89 to 145 µs, and a read from 69 to 115 µs.
The library replaces two functions of `_signal`, a handler's traceback has two more frames, and a handler can be 50 ms late. An interpreter without `ctypes` still has the gap at the last return.
