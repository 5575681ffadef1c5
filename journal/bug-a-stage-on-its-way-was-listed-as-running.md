# A stage on its way to its first node was listed as running

Status: fixed

**Found by** the hunt for [tests that fail by chance](tests-that-failed-by-chance.md). `ps` called a stage `running` on its caller's node, and `move` then refused it as "already moving".

**Cause.** A child is born on its parent's node, and placed by a move. A listing said `moving` only of a frozen process, and the child is not frozen until its target has answered.

**Fix.** A process that has yet to start is listed as `moving`. So whoever waits for `running` finds it on the node where it runs. The eight tests that waited for a pid instead no longer do.
To have `move` wait for the placement would not have been enough, as the listing would still have named the wrong node.

**Test.** `peers::a_child_is_listed_as_moving_until_its_placement_has_ended`. No format has changed.
