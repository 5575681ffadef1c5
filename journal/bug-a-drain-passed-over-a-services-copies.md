# A drain passed over a service's only copies

Status: fixed

**Found by** an independent test of the operator's tools. While the register was closed, stored services waited on the nodes' disks. Three nodes left for good, `leave` succeeded, and the service was gone.

**Cause.** A node's drain counts its processes, and nothing ran these copies.

**Fix.** `drain` and `leave` also ask which copies the nodes have on their disks, and wait until a node outside the drain has saved each at the same version or a later one. They name the service meanwhile.

An independent test of that fix drained the three nodes in turn, and each drain counted the copies on the others. Only nodes that stay count now.

**Test.** `a_drain_waits_for_the_copies_that_a_closed_register_keeps_from_running`.

## Beside it

`leave` of several nodes said that a running node had left, 3 of 3 with four nodes. It reached the others through this machine's node, stopped that one first, and took the broken tunnel for their end. It now stops this machine's nodes last.

## A copy without its command

An independent test found a hole in that fix. A cordoned node hears of an update, and does not get its command. With the register closed, `drain` counted that copy, and called the only two whole ones safe to switch off.
A copy now stands in for another only if it has the command too, and `service show` lists no other. Test: `services::register::it_counts_no_copy_that_has_missed_an_updates_command`.
