# Python dropped buffered output at an exit or a move

Status: fixed

**How it showed.** Text in a `makefile` never arrived, and the end was clean. What steps had written to a file was gone after a move.

**Cause.** The library left its node before the interpreter flushed its files, and a process that had moved away flushed only stdout and stderr.

**Fix.** The library leaves after every function of `atexit`, and first flushes each file that wraps one of its streams, and closes each compressor. A stream whose
file cannot be flushed is lost. All open files are flushed before a state is handed over, and a failure refuses the move.

At first the exit hung if a daemon thread was reading through a decompressor, or was writing to a pipe that only its own program could read. It now leaves
readers alone, and leaves to the node the writes that a thread still waits for.

**Tests.** `python/tests/test_endings.py` and `python::what_steps_wrote_to_a_file_outlives_a_move`.

**Cost.** The files are found by a walk over the collector's objects, at each exit and in each freeze: a few milliseconds for a small program. That undoes
a `gc.freeze`.
