# Two SIGTERMs dropped both copies of a job

Status: fixed

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**How it showed.** Of three nodes one was cordoned, and the other two got SIGTERM within 2.3 s of each other. In 8 of 10 rounds both stopped at once, and every job's saved output was gone.

**Cause.** A node with no open node to drain to stops at once, unless it has the only copy of something. Each keeper counted the other as a copy, though that one's node was stopping too.

**Fix.** A keeper whose node has had SIGTERM tells its peer, and counts it as a copy only once that has acknowledged it. If both nodes are stopping, only the one with the lower id may go. The other waits until the job has a second copy again.
No message has changed: the keepers already exchanged their nodes' duties, and numbers to acknowledge. A daemon that has decided to stop runs no program in its last turn, or its keeper could still acknowledge.

| option | outcome |
| --- | --- |
| A keeper on a node that the roster shows as leaving is no copy | Not built. Two signals at once beat the roster, and then both would wait for ever. |
| The keeper with the lower process id may go | Not built. With two jobs each node could have to wait for the other. |

A shared stream had the same flaw, by reading: its holder counted a standby that was stopping. A holder with saved bytes and no reader of its own now waits to hand the stream to a node that stays.

**Tests.** `operators::so_it_does_if_both_copies_get_it_at_once`, and `and_a_fifos_saved_bytes`.

**Cost.** Beside cordoned nodes alone, a stop takes one more round trip. It waits for as long as the other keeper's node is silent, until that is given up and the job has a new copy.
