# The listener: connections wait where they were made

Date: 2027-01-04. Commits: `6698d43`; entry in `e73d6b9`. Numbers: `driftline bench` on `rebalance.toml`; the flags were not recorded.

**Problem.** One listener has 500 sharers on 200 nodes, all of which can move at once. Each connection must go to exactly one, none may wait while a
sharer is idle, and no node may get over 10% of the lookups and updates.

**Decision.** The connecting node keeps the connection and grants it to the first claim, so exactly-once needs no agreement. Thirty-two desks only tell idle
nodes where to claim.

| choice | alternative | why |
| --- | --- | --- |
| 32 desks | 8, or 16 | An even share of eight would be 12.5%. Sixteen was the first choice, because a listener with one sharer costs half as much to find, but it left too little room: see below. |
| A desk believes a node idle until a wake finds it busy | An update on every accept | A worker that loops would send four updates for each connection. Now it sends none. |
| The connector remembers which desks had nobody | Ask a random desk | With one sharer, 30 of 32 first tries would miss. |
| The answer to a claim says whether more wait | Ask the desks again | A backlog drains in one round trip for each connection. |
| A name is kept by every node that has a sharer | A home for the name | There is nothing to hand over when all move at once. |

These were compared by reasoning; the measured shares are below.

**Busy or gone.** A node stays signed in while it is busy, and for up to 4 s after its last sharer has moved away, until the target reports. A desk's "busy"
carries the time of the freshest sign-in, so a dead sharer gives no hope beyond its death.

**Sixteen desks were too few.** On `rebalance.toml` the busiest node got 10.1%, where an even share is 6.25%. The machine was
short of CPU, and the doors fell behind. A connector with a backlog then asked *every* desk for a station for *each* waiting
connection, so each station was woken many times over, and one or two desks drew most of the replies. Now it asks each desk for
twice a fair share of its backlog. The three versions ran side by side, on an overloaded machine (load average
over 100 on 32 cores, first replies of a second or more): 100 nodes, 250 workers, 1,000 connections a second, seeds 1, 2 and 3.

| version | busiest node | desk messages for 8,000 connections |
| --- | --- | --- |
| 16 desks, each asked for the whole backlog | 31.3%, 13.4%, 18.9% | 38,000, 31,000, 43,000 |
| 16 desks, each asked for a share | 11.3%, 8.0%, 19.9% | 30,000, 30,000, 38,000 |
| 32 desks, each asked for a share | 4.5%, 4.7%, 7.6% | 35,000, 31,000, 79,000 |

The share alone was not enough, and three runs do not prove that it helps. The last version is kept, because only it stayed under
10% while overloaded; it can cost twice the messages then. With it `rebalance.toml` gives 3.5%. Why one desk in particular runs hot was not established.

**A connection accepted on its own node waited 250 ms.** In the first real run a quarter of the connections, on four nodes, took one
tick, and the directory was asked 40 times though nothing moved. The connector opened its end before it sent the answer to the claim.
Between nodes that is harmless. Within one, its attach overtook the answer and found no inbox. With the answer sent first, the
first reply's p99 fell from 249 ms to 5 ms, and the lookups to none.
