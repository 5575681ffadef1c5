# A `serve` that failed on a cut-off machine ended a running service

**Found by** an independent test of the connectors and services.

**How it showed.** On a machine that was cut off, `serve --name web` saw no copy of the running service, made one with a later identifier, never got ready, and left a removal.
After the healing that removal outranked the real service, which was first unlisted and then deleted.

**Cause.** The command took silence for absence. Only the three nodes with copies knew of a service, and identifiers came from the clock.

**Fix.**

- A named `serve` holds a name at the arbiter while it looks and creates. A machine that is cut off gets none, and two commands cannot both find the name free.
- If any node is silent, the leader must be among those that answer, or its name must be free (`cli/src/services/standing.rs`).
- A detached service's name goes to every node, so that it stays taken while all copies are cut off.
- Before it creates anything, the command gives every node the identifier just below its own, as a removed service's. So a later service outranks this one whatever the clocks say, and a creation that fails leaves no living name behind.

| also considered | why not |
| --- | --- |
| Refuse while two nodes are silent | Among 2,000 nodes that is always. |
| The arbiter's word alone | It forgets the name when all copies are cut off from it. |
| Take a name for free if every known node has answered and none has a copy | It was built, and an independent test of the fix broke it: a node that has restarted misses nobody. So a name whose copies are gone for good stays listed until it is removed. |
| Tell every node of the living name before the creation | A command that is killed just then leaves a service that is listed and has no copy. |

**Nodes that joined later.** A second independent test found that these never learned the name, so the same loss happened there. A leader's envoy now leaves the name where it goes, and visits each node that joins.
That also spreads the names of services that an earlier release made. Test: `and_on_nodes_that_no_command_has_told`.

**Attached services, and cordoned nodes.** Only its copies knew an attached service's name, and no envoy could move to a cordoned node. A named one now goes to every node too, and envoys are requests through tunnels.
So its end must go there as well: the node that sees `serve` go tells all others. Names of living services are no longer pushed out by those of removed ones. Test: `a_tied_ones_name_stays_taken_while_its_copies_are_cut_off`.

**Left.** Nodes that have never been in touch with a service take its name for free, if they have the arbiter and every node that knows it is cut off. They cannot tell that from a cluster whose other machines are gone for good.
Test: `known_issue_and_on_empty_disks_while_all_that_know_it_are_down`, which is expected to fail.

**Tests.** In `services::partitions`: `a_machine_that_is_cut_off_neither_makes_nor_changes_one`, `its_name_stays_taken_while_all_its_copies_are_cut_off`, `and_on_a_node_that_has_restarted_since_they_went_down` and
`a_clock_that_was_ahead_does_not_end_the_next_service_of_the_name`. Each failed with the daemons and commands of 9078b33a.

**Cost.** A named `serve` needs the arbiter at once, and writes one or two small files on every node. Each silent node in the roster delays it by up to 2 s at each of its steps. `Replica` has a new field. The stored format is the same.

**Since then** these facts have moved to the arbiter, which closes what was left: [services-in-the-register.md](services-in-the-register.md).
