# A move gave a bound UDP socket another address

Status: fixed. Test: a case of `sockets::sequences::a_udp_socket_that_is_seen_to_do_more_than_send_stays`.

**How it showed.** In an independent test of the sockets, a program under `--one-way-udp` bound one of its machine's addresses and connected. After a move its datagrams came from another.

**Cause.** A connected socket always has an address, so "bound to one address" was tested only without a peer.

**Fix.** The warden connects a new socket to the same peer, and refuses the move if the addresses differ. The kernel does not show whether a program has bound the very address that it would have got, so such a socket moves like one that is not bound.

**Cost.** Three system calls for each such socket in a move.
