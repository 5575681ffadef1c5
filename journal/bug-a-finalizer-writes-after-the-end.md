# A Python finalizer writes after its stream has ended

Status: fixed

**How it showed.** An object that lives until the interpreter shuts down writes the rest of a stream in its `__del__`. The write raises, Python prints that and
ends with status 0, and the reader has had the first part and a clean end.

**Cause.** The library leaves its node after the functions of `atexit`, and closes its streams in good order. Python finalizes the modules' objects later still.
Files that wrap a stream are [flushed before that](bug-python-drops-buffered-output.md), but other objects are not known to have anything to write.

**Fix.** The library still settles its streams after `atexit`, but the `Exit` frame is sent by the C library's `exit`, which comes after every finalizer. Until then the main thread
makes a finalizer's writes itself, and waits until each is saved. The package takes its modules off the interpreter's list, so that they are not emptied first. A write that fails loses its
stream, and a call that cannot be made any more, such as a read, loses the process. Compressors and `fileno()` are closed by then, so a finalizer that fails with the error of a closed
file loses the streams that had those.

**Tests.** `test_what_a_finalizer_writes_at_the_exit_arrives_or_the_stream_is_lost` and `test_a_finalizer_at_the_exit_can_write_and_its_failure_is_a_loss`, in `python/tests/test_endings.py`.

**Cost.** Peers see the close a few milliseconds later, and a finalizer that waits for that would wait for ever. A close that fails at the exit is no longer printed; `Node.close` reports it.
An interpreter that was built without `ctypes` closes its streams after `atexit`, as before.
