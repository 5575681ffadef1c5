# A move failed a waiting connect

Status: fixed

**Found by** an independent test of the clients.

**How it showed.** A `connect` that was waiting got `EAGAIN` when its process moved to a node whose backlog was full.

**Cause.** It starts over on the target, which took it for a new connection.

**Fix.** Only a call that has not yet waited for that listener is held to the backlog's length.

**Test.** `listening::a_waiting_connection_moves_to_a_node_whose_backlog_is_full`.
