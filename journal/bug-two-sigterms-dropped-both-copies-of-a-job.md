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

## The stream's half was incomplete

**Found by** an independent test of that fix, in 5 of 6 rounds with a delay of 50 ms. One node had had SIGTERM and was handing a FIFO to its standby, which got SIGTERM meanwhile. Both stopped at once, and a reader on the cordoned node lost the saved bytes.

**Cause.** Only a holder waited, and during a handover each node is a standby of the other. Neither end of a committed move counts the process either. The first test could not show any of that, since its handover was over before the signals came.

**Fix.** Beside a node that stays, a daemon waits while it has an unfinished move or any copy of saved bytes: a holder's, a mirror's or a closed writer's outbox. The one exception is a copy that has nowhere to go, because its holder is the only node that stays, and answers.
The roster is believed on that only once it shows this node as leaving. Its changes are in one order, so the later of two nodes then knows of the earlier. A copy whose holder is leaving also outlasts the default 60 s, or both nodes would run out of time together.

| option | outcome |
| --- | --- |
| A standby waits only if the roster shows its holder as leaving | Not built. Two cordoned nodes that get their signals together would each see the other as staying. |
| Every copy waits, with no exception | Not built. With one cordoned node left, its streams' last mirrors would each wait 60 s for nothing. |

**Test.** `and_a_fifos_saved_bytes` now holds the handover up by a cut, and demands that neither node stops. With neither fix both stopped, and with only the first one did. The finder's script now holds in 6 of 6 rounds. Nothing stages the case of a move.

**Cost.** Such a stop waits for the roster to show it, and so for up to 60 s while the arbiter is down.
