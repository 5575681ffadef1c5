# A draining node was never offered a dead mirror's place

Status: fixed

**How it showed.** A local write ended as `Unknown`, though a healthy node could have taken its second copy. That node was draining.

**Cause.** A failing mirror was replaced only by a node that was not draining, whether it was itself draining or dead.

**Fix.** A draining node replaces a mirror that is suspected. (An isolated side that won because it reached the arbiter is in [another entry](bug-side-that-cannot-serve-wins.md).)

**Test.** `surviving_copy::a_draining_node_takes_the_place_of_a_dead_mirror`.

**Cost.** Such a drain waits until a better node has taken the copy.
