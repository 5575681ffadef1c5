# An unbuffered file waited for a full read

Status: fixed. Test: `test_an_unbuffered_file_reads_what_has_come`.

**How it showed.** In an independent test, a `StreamRequestHandler` with `rbufsize = 0` deadlocked with its client in `read(4096)`.

**Cause.** Python's `makefile` ignored `buffering`.

**Fix.** With zero, `read` and `readinto` return what has come, as a socket's file does.
