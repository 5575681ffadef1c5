# A Python text file, and `readlines`, forgot what they had taken when a read failed

Status: fixed

**How it showed.** A text file from `makefile` had the start of a line when a timeout, a `CutOff` or a signal's exception came. The next read went on after that start, and nothing said so. `readlines` lost all its lines
in that way, also on a binary stream, and so a reader missed saved bytes before a `WriterLost`. A write to a text file dropped what that had read ahead. Found by reading the code, and shown on real nodes by the tests.

**Cause.** The standard library's `TextIOWrapper` and `readlines` collect their result in local variables, and a write clears the wrapper's decoded text.

**Fix.** `makefile` gives a subclass that keeps what it has decoded until the line that returns it, as streams do with bytes. `readlines` is one read of the stream's.
A wrapper that the program makes itself is the standard library's, and behaves as it does on a socket of the kernel.

**Tests.** `test_a_file_keeps_what_it_has_taken_when_a_read_fails` and the three after it, in `python/tests/test_streams.py`, and `test_an_exception_at_any_line_of_a_read_of_text_loses_no_character`.

**Cost.** Lines of text are split in Python and not in C, which takes about 2.5 µs for each.
