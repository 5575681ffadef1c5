# A drain passed over a service's only copies

Status: fixed

**Found by** an independent test of the operator's tools. While the register was closed, stored services waited on the nodes' disks. Three nodes left for good, `leave` succeeded, and the service was gone.

**Cause.** A node's drain counts its processes, and nothing ran these copies.

**Fix.** `drain` and `leave` also ask which copies the nodes have on their disks, and wait until a node outside the drain has saved each at the same version or a later one. They name the service meanwhile.

An independent test of that fix drained the three nodes in turn, and each drain counted the copies on the others. Only nodes that stay count now.

**Test.** `a_drain_waits_for_the_copies_that_a_closed_register_keeps_from_running`.

## Beside it

`leave` of several nodes said that a running node had left, 3 of 3 with four nodes. It reached the others through this machine's node, stopped that one first, and took the broken tunnel for their end. It now stops this machine's nodes last.
