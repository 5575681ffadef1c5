# A request that waited for a minute was dropped

Status: fixed. Test: `services::unread::a_request_that_is_reset_while_it_waits_is_still_served`.

**How it showed.** In an independent test of the services, clients sent a line and closed while the only worker was busy for 80 s. Those that had waited for over a minute never reached the server, and nothing said so.

**Cause.** The door sent a keepalive after 60 s. The client's kernel had forgotten the connection, and answered with a reset. The request still lay in the door's socket, but `getpeername` failed, and the door dropped it.

**Fix.** A door sends no keepalive until a sharer has the connection, as the kernel sends none from a backlog. And it reads the client's address with `SO_PEERNAME`, which a reset does not take away, so whatever was received before any reset is handed on.
To carry the address from `accept` would have changed the state that waits through a restart.

**Cost.** A client that vanishes while it waits keeps its place until its turn.
