# A move gave a client's bytes to an earlier connection

Status: fixed. Test: `sockets::servers::a_move_gives_no_clients_bytes_to_an_earlier_connection`, which failed before the fix.

**How it showed.** An independent test of the sockets had a server keep the socket of a client that had gone. Another came from the same address and port, as behind a balancer.
After a move the server read the new client's bytes from the old socket, and the new client got a clean end.

**Cause.** The warden matched the program's sockets with the node's by their addresses. A socket keeps those after its connection has ended, and the lower inode won.
The backlog was matched in the same way, and so were the connections that living processes have after a crash, where an old socket could make a cut answer end cleanly.

**Fix.** Only an open connection has `Ends`: its network and its two addresses, which the kernel lets no other have. An ended one matches nothing. It needs no relay, as no byte can come or go.
The tables that outlive a socket, those of a server's port, of a declared path and of a program's Unix contacts, hold `SO_COOKIE` in place of an inode's number, which comes round again.

To match by cookie throughout was not possible, since the program accepts its end unseen. The remaining tables of inodes live only while the program is held, or while the warden has the socket's peer.

**Cost.** None.
