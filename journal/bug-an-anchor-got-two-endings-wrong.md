# An anchor got two endings wrong as it began

Status: fixed. Tests: `sockets::endings::a_unix_server_reads_a_clean_end_if_both_had_shut_down_before_the_move` and `a_tcp_server_is_reset_if_the_node_dies_before_its_anchor_has_the_connection`. Both failed before the fix.

An independent test of the sockets found the first, and named the second as a lead.

**A needless reset.** Both sides of a Unix connection had shut down for writing when the client moved. It read everything, yet the server got `ECONNRESET`. The anchor keeps the last byte unread until a receipt comes,
and none can over a socket that is shut. Now it keeps nothing there, as after any later half-close.

**A false clean end.** A TCP socket was made to reset at its close only once its anchor had begun. If the node died during the move, the server read a clean end. Now the warden sets that as it saves the socket, and puts the program's own option back if the move is called off.

**Cost.** None.
