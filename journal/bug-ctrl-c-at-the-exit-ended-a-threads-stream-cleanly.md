# Ctrl-C at the exit ended a thread's stream cleanly

Status: fixed. Test: the case "Ctrl-C while the interpreter waits for a thread" in `test_endings.py`.

**How it showed.** An independent test of the libraries pressed Ctrl-C after a Python program's main thread had ended, while another still wrote. The reader got a clean end.

**Cause.** Python prints that exception, ignores it, and exits with 0.

**Fix.** A thread that is no daemon and still runs at the exit shows that the wait was broken off, and the process is lost.

**Cost.** The same befalls a program whose function of `atexit` starts such a thread and leaves it running.
