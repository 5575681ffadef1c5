# All of `serve` died with its first node

Status: partly fixed

**How it showed.** When the node of the first address died, `serve` exited, and its other doors and all its workers went with it.

**Cause.** `serve` is a process on that node, and its workers die with it.

**Fix.** It becomes a process on another node of its machine, opens every address again, and starts new workers.
The first attempt worked only under `up`. Elsewhere a node that is dead still seemed to take a connection, by way of a tunnel, so `serve` asked it for a door and gave up.
Now each address is tried on every node that answers, and one that none can open is reported and does not take the others with it.

**Tests.** `serve::serve_goes_on_through_another_node_when_its_own_dies` and the one after it, in `crates/cli/tests/programs`.

**Still open.** The old workers still die, so connections that used neither that node nor its door are reset. A worker cannot tell the death of that node from
`kill -9` of `serve`, with which it must die. No fix was tried. `a_connection_that_does_not_use_the_node_of_serve_outlives_that` is expected to fail.

**Cost.** None.
