# An aborted transport ended cleanly

Status: fixed. Test: the case "a transport's abort" in `test_endings.py`.

**How it showed.** An independent test of the libraries saw a clean end after asyncio's `transport.abort()`, which throws unsent bytes away.

**Cause.** Asyncio ends with the same `close` of the socket either way, and leaves no trace of the difference.

**Fix.** Its forced close, which also follows a protocol's exception, now tells the stream first.

**Cost.** The library wraps one more private method of the standard library.
