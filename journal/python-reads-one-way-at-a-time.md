# Python reads a stream in one way at a time

**Problem.** Bytes that `read` or `readline` had taken ahead had two owners. The stream's buffer kept their message bounds and passed ends for a later `receive`, and a pool shared them with duplicates and lent them to a duplicate's descriptor.
Each fix ([bounds and ends](bug-python-dropped-or-joined-messages.md), [the pool](bug-a-descriptor-lacks-what-readline-holds.md)) met another call that it had not thought of. Five tests were expected to fail: a `dup` or a shutdown lost the ends, and keeping the ends made a read wait for a sender that waited for their close.

| option | why not |
| --- | --- |
| Give the pool a place for ends and bounds | A read cannot both keep an end and close it for the sender that waits. |
| Never read ahead | Each line costs a call. After `fileno()`, where that is so, 50,000 lines took 20.8 s against 0.29 s. |
| Let `receive` and `dup` skip the held bytes, as a socket's `recv` skips its file's | Silent loss, or bytes out of order. |
| **Refuse them while bytes are held** | Chosen. |

**Design.** A byte read closes passed ends at once and keeps no bounds, as the kernel's `read` does. `receive` and `dup` raise `EBUSY` while the stream or one of its text files holds bytes. `_pool.py` and the buffer's bounds and ends are gone.
One case was not in the plan: a first `fileno()` moves the held bytes into the descriptor, where `receive` would have given several messages as one. It is refused there too, until those are read.

**Oracle.** `test_kernel.py` makes 40 runs of 40 seeded calls on a stream and on `makefile` of a kernel socket pair, with bytes and with messages, passed pipes, timeouts and duplicates. After each call both must have given the same bytes and ends, and closed the same ends.
A refusal is allowed only while the kernel's file holds bytes, and is required after a failed read has taken some. With the package of `c7121f03`, 33 of the 40 runs fail.

**The same as CPython.** A child misses what a failed `readline` has taken, and a byte read uses up an empty message. Each has a test that asserts it of a stream and of a socket.

**Cost.** A program that calls `dup` after `readline`, or `receive` after a `recv` of part of a message, now gets an error. The tests of the pool and of kept ends went with those features.

## An independent test

It mixed `readline`, `read`, `recv`, `receive`, `makefile`, `dup` and `fileno` between two nodes, under a timer whose handler raised. In 85 runs with 2,134 interruptions every byte came once and in order.
Those runs made no `dup` between an interruption and the next `receive`. A first version did, closed the original, and got `WriterLost`: an interrupted read goes on, and `dup` does not look at what it has taken. The manual now says so.
A line and then a child, asyncio or `select` got the rest. The examples of `c7121f03` ran unchanged, `redis_counter` through a move.
