# A Python text file, and `readlines`, forgot what they had taken when a read failed

Status: fixed, as far as a socket of the kernel does better

**How it showed.** A text file from `makefile` had the start of a line when a timeout, a `CutOff` or a signal's exception came. The next read went on after that start, and nothing said so. `readlines` lost all its lines
in that way, also on a binary stream, and so a reader missed saved bytes before a `WriterLost`. A write to a text file dropped what that had read ahead. Found by reading the code, and by a tester of the clients, on real nodes.

**Cause.** The standard library's `TextIOWrapper` and `readlines` collect their result in local variables, and a write clears the wrapper's decoded text.

**Fix.** `makefile` gives a subclass that keeps what it has decoded until the line that returns it, as streams do with bytes. `readlines` is one read of the stream's.

**Still open.** An `io.TextIOWrapper` that the program makes itself still forgets. It is C code, so the stream cannot tell its reads from the program's own. To refuse every read after a failure,
as the file of a kernel socket does after a timeout, would keep all other readers from their saved bytes. `test_so_does_a_text_wrapper_of_the_programs_own` is expected to fail.

**Tests.** `test_a_file_keeps_what_it_has_taken_when_a_read_fails` and the four after it, in `python/tests/test_streams.py`, and `test_an_exception_at_any_line_of_a_read_of_text_loses_no_character`.

**Cost.** Lines of text are split in Python and not in C, which takes about 2.5 µs for each.

**Closed.** A program's own `TextIOWrapper` forgets over a kernel socket too. So that is stated in docs/client.md, and its failing test was removed.
