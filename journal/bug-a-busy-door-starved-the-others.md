# A busy door starved the other doors

Status: fixed

**Found by** an independent test of the services.

**How it showed.** Eight clients kept calling at one door of a service. One client at its second door got no answer in 15 s, while 584 later requests were served.

**Cause.** Desks tell only idle stations of a waiting connection. The answer to a claim says whether more wait on that node, and a station spends each accept on such a lead at once. So it was never idle, and never heard of another node.

**Fix.** A station that has an accept says that it is idle every 200 ms, even if it has a lead for that accept. That is how often a backlog repeats its question. The desks then name the other nodes, and the station takes its leads in turn.

| other option | why not |
| --- | --- |
| Desks also wake busy stations | A station whose workers have stalled would collect a lead for every connector, and ask each of them five times a second. |
| Say so at every accept | Six messages more for each connection, just when the listener is behind. |

**Test.** `listening::a_node_that_always_has_a_queue_does_not_starve_the_connections_of_another`.

**Cost.** A station with a standing queue signs in again five times a second. Nodes take turns, so a lone client at one door goes before the queue at another.
