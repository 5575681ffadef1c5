# A move reset the clients that waited at a second listener

Status: fixed. Test: `sockets::servers::silent_connections_at_a_second_listener_move_too`, which failed before the fix.

**How it showed.** An independent test of the sockets moved a server that listened for IPv4 and IPv6. One waiting client had sent nothing. The move was refused with `Cannot assign requested address`, and the clients behind that one were reset.

**Cause.** After emptying the first backlog, the warden looked for connections that `TCP_DEFER_ACCEPT` keeps out of any. Silent ones in the second backlog look the same, so they were saved twice. The second dial from that address failed, and the rest were dropped.

**Fix.** All backlogs are emptied first. A dial that fails no longer ends the others.

**Cost.** None.
