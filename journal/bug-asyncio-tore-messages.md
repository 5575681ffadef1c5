# Messages that asyncio sent arrived in parts

Status: fixed

**Found by** an independent test of the libraries.

**How it showed.** `loop.sock_sendall` sent datagrams to a slow receiver. Those that did not fit into the socket pair arrived as several, and an empty one never did.

**Cause.** A non-blocking `send` after `fileno()` took as much as the socket pair did, and made that a write.

**Fix.** It takes all or nothing. What does not fit waits beside the socket pair, which is then full, and joins its start when that is saved.
A `send` is still cut if another thread or process writes to the descriptor at the same instant.

**What failed.** The library did not know whether a stream that it writes has messages, so at first this held for all. A second independent test hung a server that wrote 16 MiB to each of 12 connections:
eleven partly read writes of 4 MiB filled the reader's quota. To stop at 256 KiB until the stream had received a message tore larger ones again.

Now the library asks the node before the first larger `send`. The node could not tell either, for an end that was passed to it, so an inbox's identifier now says whether it has messages.
A message of over 4 MiB is refused whole.

A third independent test found that this refusal hung a transport, which joins the writes that wait. The error's traceback kept a view of that buffer, so asyncio could not clear it, and never closed the transport.
A failed `send` now releases its views, and a transport's buffer is cut and not refused: `test_a_transport_that_joins_its_writes_sends_every_byte` and `test_a_send_that_fails_lets_go_of_its_buffer`.

**Tests.** `test_messages_that_asyncio_sends_stay_whole`, `test_a_large_message_that_asyncio_sends_first_stays_whole` and `test_so_does_one_on_an_end_that_was_passed`.

**Cost.** A stream of messages can hold up to 4 MiB more of unsaved bytes.
