# A door led to a worker's loopback listener

Status: fixed. Test: `sockets::servers::a_door_leads_to_the_listener_whose_address_is_most_like_its_own`.

**How it showed.** In an independent test, a worker listened on its port at 127.0.0.1 for its operator, and at the door's own address for clients. Every client reached the first.

**Cause.** The node dialled the first listener of the client's family, whatever its address.

**Fix.** It chooses as the kernel does: the address that was called, and else a wildcard. Failing both, it prefers one that is on loopback just if the door is. A worker's only listener still gets every connection.
