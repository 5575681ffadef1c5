# A recipe saw a false end of its input

Status: fixed

**How it showed.** When `driftline sh` or the recipe's node was killed, a recipe that was reading often went on as at the end of its input, for the moment before it was killed.

**Cause.** The loss of the caller reached the input before it reached the stage's line to the caller, and became an end. And when the node died, its FUSE device closed
with it, which failed the read.

**Fix.** An input that was cut short ends only once the report of that is saved at the caller, which a dead caller cannot do. The stage's init keeps the devices of the
inputs open until it has stopped the program. A node that may not make namespaces has no init, so there each warden has a child that does the same. The warden cannot
hold the devices itself, since it may be waiting on one when the node dies, and could then never be killed.

**Test.** `loss::nor_does_a_recipe_when_its_caller_or_its_node_is_killed` and `loss::nor_does_it_on_a_node_that_may_not_make_namespaces`, in `crates/cli/tests/programs`.

**Cost.** One more process for each stage on a node without namespaces.
