# `sendfile` to one slow client stopped the event loop

Status: fixed. Test: `test_the_descriptor_blocks_only_if_the_stream_does`.

**How it showed.** In an independent test of the libraries, an asyncio server answered nobody while `loop.sendfile` sent 30 MB to a client that did not read.

**Cause.** The descriptor of `fileno()` always blocked, whatever `setblocking` had said.

**Fix.** It is non-blocking while the stream is. A timeout other than zero leaves it blocking, unlike a socket's, so that children which are given the stream fare as before.

**Cost.** None known.
