# A cordoned node's door stayed down after the loss of its disk

Status: fixed

**Found by** two independent tests of the operator's tools, the first by random faults. 0.2.0 has it too.

**How it showed.** A node with a door was cordoned and reinstalled. The cordon lasted, and the door refused clients until an `uncordon`.

**Cause.** A copy reaches a node as a controller that the leader places there, and a cordoned node refused every placement. So the leader chose only open nodes.

**Fix.** A move says whether it passes a cordon, and that of a controller does. The leader recruits a cordoned node if the service has a door of that node's own. A draining node still refuses, and no worker or further copy goes to a cordoned one.

The node cannot fetch the copy by itself, or stay open until it has it, since the register does not say where a service's doors are.

**Test.** `services::faults::a_cordoned_node_opens_its_door_though_its_disk_is_empty`.

**Cost.** One field in a move's first message, from protocol 51. Until a cluster speaks that, the door stays down as before, and `status` says so. `serve` can now put a door on a cordoned node of another machine.

## A port below 1024

The same test found that an administrator's door on port 80 never reopens after its node has lost its disk. That refusal is right. The new copy rests on the leader's word, and a node that took that for an administrator's would let one stolen key take such ports on every machine.
But the manual said that a door needs nothing on its disk, and the reason that `service show` gave was of no use to an administrator. Both now name the step: make the service anew on that machine.
Test: `security::services::a_node_takes_no_peers_word_for_an_administrator_even_after_a_restart`.
