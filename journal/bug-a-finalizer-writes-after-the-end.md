# A Python finalizer writes after its stream has ended

Status: open

**How it shows.** An object that lives until the interpreter shuts down writes the rest of a stream in its `__del__`. The write raises, Python prints that and
ends with status 0, and the reader has had the first part and a clean end.

**Cause.** The library leaves its node after the functions of `atexit`, and closes its streams in good order. Python finalizes the modules' objects later still.
Files that wrap a stream are [flushed before that](bug-python-drops-buffered-output.md), but other objects are not known to have anything to write.

**Fix.** None was tried. The rest should arrive, or the reader should be told of a loss. A program can write from a function of `atexit` instead.

**Test.** `test_what_a_finalizer_writes_at_the_exit_arrives_or_the_stream_is_lost`, in `python/tests/test_endings.py`, is expected to fail.
