# Datagrams for a dead rack could silence a node to the living

Status: fixed

**Found by** a reading of the code against the kernel's, with a trial on a plain socket. It was not seen on daemons.

**Cause.** Linux charges a datagram to its socket until it has left, and one for a dead machine of the same subnet waits 3 s for an answer to ARP. The heartbeat sockets had the usual send buffer, which 93 knocks fill.
Every later datagram then failed with `EAGAIN`, whoever it was for. A witness or a relay sends that many to a dead rack.

**Fix.** They get 4 MiB, as their receive buffers do. By arithmetic that holds 3,500 knocks, and a relay passes on at most 1,000 in 3 s.

**Test.** `datagrams_for_a_dead_rack_do_not_stop_those_for_the_living`.

**Cost.** None. A node without `CAP_NET_ADMIN` gets only `net.core.wmem_max`, which it already asks to have raised for its links.
