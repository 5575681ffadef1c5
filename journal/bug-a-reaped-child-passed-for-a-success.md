# A child that somebody else had reaped passed for a success

Status: fixed. Tests: the cases "a killed child of asyncio, whose loop is busy", "a killed child, while SIGCHLD is ignored" and "a failed child that is reaped by hand" in `test_endings.py`.

**How it showed.** In an independent test of the libraries, a child of asyncio was killed half-way while the loop was busy for 4 s. Its reader got a clean end, 14 times of 15.

**Cause.** Asyncio reaps on another thread, and tells the `Popen` only through the loop. After 2 s the library guessed success.

**Fix.** The guess is gone. The library takes a pidfd, which keeps the status from Linux 6.15 on. Without that it waits for asyncio, and counts a status that nobody can tell as a failure.

**Cost.** A descriptor for each such child. On older kernels, a sound child that `os.wait` or an ignored `SIGCHLD` has reaped loses its stream, unless the program calls `close` after its wait.
