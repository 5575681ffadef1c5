# A door stayed down with its first nodes

Status: partly fixed

**Found by** an independent test of services. A door given as `IP:PORT` stayed down for good once its service's three homes were dead, though their machine had other nodes.

**Cause.** Only the homes were known to share that machine.

**Fix.** `serve --detach` records the machine's other nodes as *heirs*. While the roster lists no home, the leader keeps a copy on an heir, which opens those doors. That copy stays for as long as it has a door.

| also considered | why not |
| --- | --- |
| Make every node of the machine a home | A local cluster of hundreds would have as many copies. |
| Heirs try the ports as soon as no home has a controller | A `drain --close-doors` of the homes would reopen the doors at once. |

**Left.** The door is down until the homes' leases end, about 10 s. Nodes that were added to the machine later are no heirs, and services of an earlier release have none.
Nor has an attached service: after a reboot its heir would take the port from the next `serve`.

**New with the heirs.** An independent test of the fix found that an heir also opens a door that `drain --close-doors` had closed, once the last home has left the roster. No copy records why a door is closed.
The heirs were kept, since a service that is out of reach for good seemed worse. `faults::known_issue_but_not_one_that_a_drain_has_closed` is expected to fail.

**Restarts.** An independent test of the fix found two older faults: a restarted node forgets that it wanted another's port.
After SIGTERM nobody claimed the listener of a door that had been taken over, so new connections hung for 15 s and were reset. A node now claims any port of the service that its last daemon has left (`restarts::a_door_that_was_taken_over_outlasts_a_restart`).
If the door's own node stays dead and both other homes crash, it stays down. That is open: `restarts::known_issue_a_dead_nodes_door_outlasts_crashes_of_the_others`. To open the port of any node that is off the roster was not built, since that would reopen a door that a drain had closed.

**Tests.** In `services::faults`: `another_node_of_the_machine_opens_a_door_whose_nodes_are_all_dead`. `known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made` allows 5 s, and is expected to fail.

**Cost.** The stored record has a new field, which older ones may lack.

## A drain's closing is now a mark on the machine

That a door was closed on purpose travelled only in messages. An heir that came later never heard it, and a home could try the port before it had. The kernel decides who has a port, so the word must be where every contender can see it at once.
A drain now writes a file beside the control sockets before it closes the door, and another node looks for that before `listen`. An uncordon or a restart of the drained node deletes it. The register was not used: it is slower than the port's closing, and a drain must work without it.

Tests: `services::faults::but_not_one_that_a_drain_has_closed`, and `services::drains::no_other_node_opens_it_though_none_has_heard_of_the_drain`, which cuts the drained node off.
`known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made` drained its nodes, which now rightly keeps the door closed, so it kills them instead.
