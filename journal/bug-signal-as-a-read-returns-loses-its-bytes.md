# A signal that comes as a Python read returns loses its bytes

Status: fixed

**How it showed.** The audit's reader that a timer interrupts skipped 4,800 bytes, with no error, in one round of about twenty.

**Cause.** `_take` takes the bytes in the line that returns them, but `receive` calls it with `*arguments`. Python does not inline such a call, and runs pending
signal handlers after it, while the result is still the library's. A test that cuts in before each line cannot see that.

**Fix.** The arguments are passed as one tuple. [On Python 3.10](bug-python-interrupted-call-misroutes-bytes.md) no call is inlined, so the gap remains there.

**Test.** `test_a_signal_that_comes_just_as_a_read_has_taken_its_bytes_loses_none` in `python/tests/test_interruptions.py`, and
`test_a_signal_at_any_return_within_a_call_loses_nothing_that_it_took` for every way to read, and for `accept`.

**Cost.** None.
