# A door dropped one urgent byte and added another

Status: fixed, by a reset. Tests: `doors::an_urgent_byte_resets_both_sides_after_the_bytes_before_it` and `services::unread::a_servers_urgent_byte_is_a_reset`.

**How it showed.** An independent test of the services compared a server that reads urgent bytes in line with the same on a plain port. Behind a door it lacked the client's urgent byte, and its own reached the client as an ordinary one.

**Cause.** The door's reads passed over the byte. The worker's relay read it, and a plain stream has no way to mark it. A declared path had the second fault too.

**Fix.** Either side resets the connection at an urgent byte, after the bytes before it, and the door's log says why.
Records, as between a stage and its anchor, would carry the mark to a server under `--port`, but not to a command's stdin or to a program on the libraries. They were not built.

**Cost.** One `poll` before each read of a door, which replaces the read that found nothing. A client that sends urgent bytes to a server that ignores them, as telnet does for an interrupt, is now reset.
