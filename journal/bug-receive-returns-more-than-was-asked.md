# `receive` returns more of a byte stream than was asked for

Status: fixed

**How it showed.** `receive(4)` returned 1,000 bytes of a byte stream: in Rust after a larger read had been dropped, and in Python after a `readline`. Found by a tester of the clients, on real nodes.

**Cause.** The library already held those bytes. `receive` must not cut a message, and the library does not know whether a stream has messages, so it returns all that it holds.
No byte is lost or repeated, and the other reads keep to their size.

**Fix.** The node's reply says whether it is a message.

**Test.** `test_receive_keeps_to_its_size_after_a_line_was_read`, in Python.
