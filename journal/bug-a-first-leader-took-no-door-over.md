# A service's first leader took no door over

Status: fixed

**Found by** the tests. In one run of `scripts/test` at `c2107535`, `serve::it_does_so_on_a_machine_whose_nodes_have_no_supervisor` waited 60 s for the second node to open the killed one's door.

**Cause.** A node tries another's port once it has heard that the door is open, and only followers heard that. So a door stayed down if the only node left for it had led the service from the start.
That test kills the first node, which is usually the leader. On a busy machine the second can be.

**Wrong guesses.** That the news had not reached a follower yet, and that another test had taken the port. The test alone passed 130 runs of 130.
Beside a build, about 3% of some 800 runs stood still, each with its port free. In the two that were read, the processes' ids showed that the second node had made the service.

**Fix.** The leader hears what it tells its followers. Beside a build, 1,339 runs of 1,339 then passed. The change has had an independent reading, and no independent test.

**Test.** `serve::the_first_leader_takes_a_dead_nodes_door_over`.

**Cost.** The leader tries each other door's port twice a second, as its followers do.

**What remains.** By that reading, `drain --close-doors` closes a door up to 100 ms before the other nodes hear of the drain, and one that tries the port meanwhile keeps it.
Followers could always do that, and the leader now can too. `maintaining::a_drain_names_a_door_and_waits_for_its_connections` could meet it by chance; it passed 72 runs of 72.
