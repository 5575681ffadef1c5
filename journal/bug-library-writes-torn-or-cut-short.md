# The libraries tore some writes, and cut others short

Status: fixed

**How it showed.** After `fileno()`, Python's `write_ahead` of one message arrived as five. A `write` of 9 MiB raised `TimeoutError` with 4 MiB delivered. One broken
pipe at the exit lost every other stream. On tokio, a return from `main` cut writes in flight short.

**Causes and fixes.** The write went through the kernel's socket; it now joins the stream's own queue. The timeout is now a `WriteUnknown`, with `characters_written`.
The exit stopped at its first error; it now loses that one stream and goes on. A drop left the close to a task that never ran; the connection's books now carry it
out, and the runtime's shutdown waits for them. At first it waited for one connection at a time, and hung if the reader was a task on another.

**Tests.** `python/tests/test_endings.py` and `endings::returning_from_main_closes_cleanly_after_all_that_was_written`.

**Cost.** A program on tokio does not end until its writes in flight are saved, as a blocking one does not.
