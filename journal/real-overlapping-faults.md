# Overlapping faults on real daemons, and an arbiter that is slow

Date: 2027-01-05. Commits: from b8e29c7. Numbers: `scripts/campaigns errors/overlapping`, each run on a virtual machine of three cores.

Follows [overlapping-faults.md](overlapping-faults.md). At `b8e29c7` the ten fixed seeds ran twice each, and 9 of the 20 runs broke a promise. With the mesh's orders in the logs
(`RUST_LOG=info,driftline_node::link::orders=debug`) every violation was traced.

| runs | what happened | cure |
| --: | --- | --- |
| 6 | A move waited over 5 s. After a healing its two nodes were out of step for 2.6 s, and their link opened through a relay. The relay then failed, and a stall of one second began the 2.6 s again. | After a stall, a pair waits only while some link to a living node is stuck. A silent node's stuck clock cannot run out before its silence does, so it was never a reason. |
| 4 | A sharer was away for two or three seconds, and meanwhile its last writer died. Its error came late. | None. It is a known failure. To have the sharer act on its own loss of the writer gave wrong answers in the simulator, and was taken back. |
| 1 | A link opened between two cuts, a socket used it, and the old silence lost the peer. | A probe rides with a new link's first frames. |
| 1 | The arbiter had forgotten, and a node that was cut off from it met a newcomer's stream. Neither was in the other's roster, so neither could dial. | A node asks its peers for an entry that it lacks. |

**Not built,** for the last: to send entries along with every message that names a node, which costs every move; or to have a relay introduce the two, which comes too late for the
350 ms that a node gets whose evidence is old. The simulator could not have found it, since there every node can dial every other.

**Afterwards,** with the changes up to `7561aaa`, the ten seeds all passed over TCP, while the sharer's rule that was taken back was still in. Over datagrams, a little before `98aa94a`, seven did. The other three had one late error each, by 0.2 s at most, which matched
the known failure `a_further_fault_puts_the_error_off`. In the two that were read, a partition cut a sharer off a second after a writer's crash. `cuts/with-no-way-round` passed over datagrams. Over TCP one write
had its error after 7.2 s, which was not traced.

At `d40982d`, over datagrams, two at a time on four cores that left the nodes overloaded half of the time, six of the ten passed. Three had late errors of the same known failure, by up to 2.1 s. In seed 1103 a shared pipe
had four errors without a cause. A partition had parted its holder and its standby, while each member of the arbiter was cut from both others. That looks like limit C, and why the checker did not excuse it was not found.

## A slow arbiter lost shared pipes

Twelve nodes and three members of etcd shared one core with 250 busy loops, and a node was killed every 15 s (`workloads/faults/starved-and-killed.toml`, less its own starvation,
which spares the arbiter). The first three rows are over TCP.

| | errors without a cause | failovers made in time | their length |
| --- | --: | --: | --- |
| `b8e29c7` | 232 | not counted | |
| The client goes on listening | 78 | 7 of 15 | 3.0 to 4.1 s |
| And etcd has the arbiter's priority | 0, 6, 4, 0 | 64 of 64 | 1.0 to 3.1 s |
| `98aa94a`, over datagrams | 0, 27, 39, 0, 0 | 57 of 58 | 1.1 to 4.2 s |

A killed node sends no reset over datagrams, so its standbys bid later. The two runs with errors were on a machine that other work filled too, and were not traced. A sixth run killed two members of etcd, and is left out.

**The client** hung up after 300 ms of silence and asked again elsewhere, and it threw away any answer that came after 1.1 s. So it never heard an arbiter that was slower than that. A verdict is true
whichever connection brings it, so a proposal now keeps its number, stays open for 5 s, and the old connections are still read. That cannot be done for names, where only the last copy of a query
counts. So the patience also doubles with each member that is tried in vain.

**The wrong guess** was that this was all. The arbiter's own threads had a raised priority and etcd did not.

**A holder gave its inbox up though no node was lost,** in a run with congested links. It had won a needless election and never heard so. Its standby had, and said only that it was gone, and four seconds
of that with no verdict count as hopeless. The standby now reports the verdict.

**Left.** At 1/250 of a core a main loop turns about once a second. Errors are then late, and a node may act on the loss of a holder before it has read the new holder's question, which
were the ten errors above. To put the loss off by the loop's lag would make every error later, and was not tried. Nor can a verdict be awaited beyond the holder's loss: an arbiter that
is slow cannot be told from one that is down, and the error is due in 5 s. That is limit C.
