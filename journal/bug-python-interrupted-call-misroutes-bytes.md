# An exception in the Python library gave a reader another stream's bytes

Status: fixed, as far as a socket of the kernel does better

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

**An attempt that was taken out again.** The library wrapped the program's handlers, noted each instruction that had called for a read, and put off a handler that was due at one of those until the interpreter's next check.
No byte was lost in over 15,000 interruptions on each of 3.10 to 3.13. But a handler cannot tell a read that is returning from C code that the same instruction has called since, as a decorator's does, or a function
that reads from streams and from the kernel's sockets. No check comes while that code runs, so the library had to send the signal again. There every signal was 50 ms late, asyncio heard of it twice, and a
computation that keeps the interpreter's lock, such as a regular expression, could not be interrupted at all. To forget the instruction in time would take a pending call at every check after every read.
That struck each such signal, also in programs whose handlers never raise. `test_a_signal_is_handled_at_once_at_an_instruction_that_has_called_a_read` guards against it.

**Test.** `python/tests/test_interruptions.py`, which raises at every line of each call in turn.

**Cost.** Two changes of thread for each call: with a debug build of the node, the median write of 4 KiB went from 89 to 145 µs, and a read from 69 to 115 µs.

**Closed.** What is left, a handler that raises just as a read returns, happens with `socket.recv` too. It is stated in docs/client.md, and `test_an_exception_just_as_a_read_returns_takes_that_read_at_most` bounds it.
