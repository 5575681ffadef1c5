# A restarted node hid those that were down

**Found by** an independent test of the operator's tools. On a node that had just restarted, `status --wait` succeeded while two others were cut off, and `wait` said that their job must be run again.
`events` also said `left` of a node that was adrift, once its tunnel to that had ended.

**Causes.** Commands took the departed nodes from their own machine's node, which knows only of those that it has seen leave. And `events` never dialled such a node again.

**Fix.** `status`, `nodes`, `kill --from`, `declare-dead` and the search for a job ask every node that they visit for its departed ones too. `events` dials an adrift node again.
To keep departures at the arbiter would serve all commands, but it forgets with each generation.

That left the restarted node with no way to such a node, so one that was only adrift was `down` there, and `ps` and `jobs` gave no warning.
Now the daemon itself asks six other nodes for their departed ones, when a command first wants to know. To ask at every start would cost each of 2,000 nodes a thread and six handshakes.

**Tests.** In `operators::`: `a_restarted_node_shows_those_that_left_before_it_started`, `nor_has_it_when_the_tunnel_to_it_ends`, and `its_listings_say_that_they_lack_those`.

**Cost.** One more round trip to each node in those commands. The first command after a node's start waits up to 0.2 s if some of the six are silent, and 1 s if all are.
