# A listener was called readable with no connection

Status: fixed

**Found by** an independent test of the clients.

**How it showed.** With no fault, `wait` called a sole listener readable again after each accept. A server that waits and then accepts blocked there, and never answered its first client.

**Cause.** Each desk wakes the station for one connection. A wake that came after the accept was taken for another connection.

**Fix.** A station with a waiting process asks the connector, and believes only that. Its answer comes in order with those to claims. Accepts follow any lead, as before.

**Cost.** A `wait` learns of a connection one round trip later.

**Test.** `listening::a_listener_is_readable_only_while_a_connection_waits`.
