# A listener was called readable with no connection

Status: fixed

**Found by** an independent test of the clients.

**How it showed.** With no fault, `wait` called a sole listener readable again after each accept. A server that waits and then accepts blocked there, and never answered its first client.

**Cause.** Each desk wakes the station for one connection. A wake that came after the accept was taken for another connection.

**Fix.** A station asks the connector, and believes only that. Its answer comes in order with those to claims. Accepts follow the sure leads first, and then any.

**What went wrong.** At first it asked only once a process waited, so an independent test's first poll missed an old connection. A listener also stayed readable after its caller had gone. A sure lead is now checked at each tick,
so that lasts for under half a second.

**Cost.** A `wait` learns of a connection one round trip later, and a wake that finds no accept costs two more frames.

**Test.** `listening::a_listener_is_readable_only_while_a_connection_waits`.
