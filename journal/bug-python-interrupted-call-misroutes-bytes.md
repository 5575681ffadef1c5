# An exception in the Python library gave a reader another stream's bytes

Status: fixed from Python 3.11 on; partly fixed on 3.10

**How it showed.** A signal handler raised while the library ran, and the program read again. Readers got another stream's bytes, skipped some, hung, or lost
their connection.

**Cause.** The calling thread numbered calls, read the socket and filled buffers, each in several steps. An exception between two left them out of step.

**Fix.** One thread, on which Python runs no signal handler, owns the socket, the numbers, the writes in flight and the bridges of `fileno()`. A caller posts a
job and waits, and holds no lock. Replies to reads and accepts are counted and kept until the next is asked for, and a caller takes bytes in the one line that
returns them. To hang up at every exception was not tried, as it would lose the program's other streams.

At first `receive` [still lost messages](bug-signal-as-a-read-returns-loses-its-bytes.md).

**Still open.** Python 3.10 runs a handler after every return, also the last one into the program, and its exception takes that read's result with it. Later versions do the same
if the read is called from C or with `*arguments`. `test_an_exception_just_as_a_read_returns_loses_no_byte` is expected to fail. The other tests were run on 3.10 to 3.13.

The kernel's sockets do this on every version. Under a timer of 200 µs, `socket.recv` lost a byte at each of about 500 interruptions, on 3.10, 3.11 and 3.13 alike.
A stream lost 54 in 26,831 interruptions on 3.10, and none in 59,107 on the other two.

No fix was found that is safe. The handler runs in the caller's frame, when the library has returned, so it can neither catch that exception nor unblock a signal after it.
It could only put the bytes back afterwards, on seeing an exception at the instruction that called it, which a trace function can. But that instruction may have called C code, such as
`BufferedReader` or `writelines(map(...))`, which has by then kept or used the bytes, and nothing tells that from a direct call. They would be delivered twice, which is worse.
Fewer returns inside the library would not help, since the pending signal would then strike at the last one.
One way is left, and has not been tried: to wrap each of the program's signal handlers, and put a signal off when its frame stands at a read that has just returned. That repeats no byte.
But every read would have to look for new handlers, and `asyncio.run` and `unittest` install their own for Ctrl-C only if they find the default one in place.

**Test.** `python/tests/test_interruptions.py`, which raises at every line of each call in turn.

**Cost.** Two changes of thread for each call: with a debug build of the node, the median write of 4 KiB went from 89 to 145 µs, and a read from 69 to 115 µs.
