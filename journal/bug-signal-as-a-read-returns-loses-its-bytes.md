# A signal that comes as a Python read returns loses its bytes

Status: open

**How it showed.** The audit's reader that a timer interrupts skipped 4,800 bytes, with no error, in one round of about twenty.

**Cause.** `_take` takes the bytes in the line that returns them, but `receive` calls it with `*arguments`. Python does not inline such a call, and runs pending
signal handlers after it, while the result is still the library's. A test that cuts in before each line cannot see that.

**What was tried.** To pass the arguments as one tuple makes the test pass.

**Test.** `test_a_signal_that_comes_just_as_a_read_has_taken_its_bytes_loses_none` in `python/tests/test_interruptions.py`, which is expected to fail.
