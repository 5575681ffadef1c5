# One death lost saved bytes in a cluster of two

Status: fixed

**How it showed.** The guarantees admitted it, and a review of them against the promises counted it as a bug. In a cut between the only two nodes, one copy of a shared stream wins and serves its own readers alone. The other dropped its bytes on hearing the verdict.
If the winner then died, the loser's living reader got `Lost`, and `recover` had nothing.

| option | why not |
| --- | --- |
| The lone copy waits, as in a larger cluster | Two nodes could then read no shared stream while one is off. |
| The loser stays a standby | Its readers would wait for a verdict, where they are owed the loss within 5 s. |
| The loser makes a salvage at once | After a healing its readers would get bytes as maybe delivered that the winner still has in order. |
| **The loser keeps its ledger aside, until a census has found no copy** | Chosen. It needs no guess at the cluster's size. |

**Fix.** `inbox/remnants.rs`. A copy that loses to a node out of reach keeps its bytes while a reader on its own node is unserved. If the winner is dead and no node has the stream, they become a salvage: reads fail with `Lost`, and `recover` gives them as maybe delivered.
So it is in a larger cluster, if the winner and its heir both die.

**What is left.** The winner must be known to be dead by its restart. A reader that moves away first leaves the bytes behind. A write that the winner saved later had a new second copy, and is not among them.

**Cost.** A cut-off node holds such bytes until the healing, within its budget.

**Test.** `census::in_a_cluster_of_two_the_loser_keeps_its_bytes_for_recovery`.
