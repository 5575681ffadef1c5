# The Python library hung in a signal handler, in the collector and after a fork

Status: fixed

**How it showed.** A handler that wrote while the program read never returned. Nor did the collector's close of a `makefile`. With a forked child alive, a loss
never reached `fileno()`. A stream that was dropped after `write_ahead`, or by a movable program, stayed open.

**Cause.** A nested call waited for a lock or a read that its own thread held. The child kept the socket whose closing signals the loss. Dropped streams were
kept alive, or ignored.

**Fix.** Callers hold no lock, and [one thread does the work](bug-python-interrupted-call-misroutes-bytes.md). That thread puts the collector's threshold out of reach
while it works, since a finalizer there could wait for a lock whose holder waits for it; a test with `logging` met that. A program that sets a threshold undoes
this for the rest of that one turn. A forked child closes the library's own sockets. Writes in flight no longer need their stream's object.

**Tests.** `python/tests/test_interruptions.py`, and the drops in `python/tests/test_endings.py`.

**Cost.** Another thread may see that threshold in `gc.get_threshold()`. At first it was zero, and a program that saved it and put it back stopped the collector
for good. It is now a number that the library recognizes, and replaces by the program's own.
