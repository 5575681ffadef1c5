# Messages that asyncio sent arrived in parts

Status: fixed

**Found by** an independent test of the libraries.

**How it showed.** `loop.sock_sendall` sent datagrams to a slow receiver. Those that did not fit into the socket pair arrived as several, and an empty one never did.

**Cause.** A non-blocking `send` after `fileno()` took as much as the socket pair did, and made that a write.

**Fix.** It takes all or nothing. What does not fit waits beside the socket pair, which is then full, and joins its start when that is saved. The library does not know whether a stream that it writes has messages, so this holds for all.
A `send` is still cut if another thread or process writes to the descriptor at the same instant.

**Test.** `test_messages_that_asyncio_sends_stay_whole`.

**Cost.** A stream can hold up to 4 MiB more of unsaved bytes.
