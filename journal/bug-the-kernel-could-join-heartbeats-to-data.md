# The kernel could join heartbeats to data

Status: fixed

**How it showed.** By reading, in a review of the design. It has not been seen on a real card.

**Cause.** Heartbeats and data share a port, and a filter sorts them by their first byte. The UDP library turns GRO on, by which the kernel joins a peer's datagrams before the filter sees them. A heartbeat would then reach the wrong socket, and be dropped.

**Fix.** GRO is turned off again on that socket.

**Cost.** A batch is received as single datagrams. That was not measured.

**Test.** `link::channels::port::tests::datagrams_are_never_joined`.
