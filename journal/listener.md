# The listener: connections wait where they were made

**Problem.** One listener has 500 sharers on 200 nodes, all of which can move at once. Each connection must go to exactly one, none may wait while a
sharer is idle, and no node may get over 10% of the lookups and updates.

**Decision.** The connecting node keeps the connection and grants it to the first claim, so exactly-once needs no agreement. Sixteen desks only tell idle
nodes where to claim.

| choice | alternative | why |
| --- | --- | --- |
| 16 desks | 8, or 32 | An even share is 6.25%. Eight would be 12.5%. With 32, a listener with one sharer costs twice as much to find. |
| A desk believes a node idle until a wake finds it busy | An update on every accept | A worker that loops would send four updates for each connection. Now it sends none. |
| The connector remembers which desks had nobody | Ask a random desk | With one sharer, 14 of 16 first tries would miss. |
| The answer to a claim says whether more wait | Ask the desks again | A backlog drains in one round trip for each connection. |
| A name is kept by every node that has a sharer | A home for the name | There is nothing to hand over when all move at once. |

These were compared by reasoning; the measured shares are below.

**Busy or gone.** A node stays signed in while it is busy, and for up to 4 s after its last sharer has moved away, until the target reports. A desk's "busy"
carries the time of the freshest sign-in, so a dead sharer gives no hope beyond its death.
