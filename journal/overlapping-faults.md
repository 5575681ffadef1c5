# Faults that overlap

Date: 2027-01-05. Commits: `c4d8f1b`, `8c3804f`. Numbers: `driftline bench workloads/faults/overlapping.toml --seed 1101 --json`, and `cargo xtask sim --from 60000000 --seeds 40000`.

Follows [campaigns-with-the-mesh.md](campaigns-with-the-mesh.md), where all ten runs of `workloads/faults/overlapping.toml` failed.

```sh
driftline bench workloads/faults/overlapping.toml --seed 1101 --json   # on 4 cores, in a network namespace
cargo xtask sim --from 60000000 --seeds 40000
```

## Streams that were lost for another's silence

**Problem.** Nine violations in ten were one story. A node comes out of a long fault with old proofs of the others. A process moves onto it, one of its peers is
silent for a moment, and the node gives that peer up at once, since its own deadline had nearly run out. The design had assumed that every node knows the same ages.

| option | result |
| --- | --- |
| Carry each peer's age with the end | Not built. It brings back a time in every seal, handover and redirect, which is what the mesh had removed. |
| Spare the ends that have not attached yet, and ask again | Not built. It needs a second kind of age, that of the node and not of the pair, or else errors come late. Stuck frames would have their clock started anew. |
| A node that no other has answered for 2.2 s suspects itself, and takes no process until it has caught up | Built first. The scenario passed, and seed 1101 still had **12** such violations (19 before). A node on one side of a partition has witnesses all along, and never knows. |
| **Two nodes that have been out of touch exchange no ends for 2.6 s, or until nobody is silent** | Kept. None in seeds 1101 and 1102. |

The wrong guess was that the fault is the target's. It is the pair's: if source and target have been in touch all along, each is a way round for the other, and their
ages of any third node agree. That one condition covers a pause, an isolation, a partition and a restart. It is checked before the freeze, so the cost is a move that
starts up to 2.6 s late after a healing, and again before the seal, since a move can be older than the fault. Under overlapping faults that now makes a few moves wait more than 5 s.
A link whose frames have been stuck for a second counts as such a gap too. A drained node's silence does not, or every move to its successor would wait.

## A stream that was lost though a whole copy lived

**Problem.** Seeds 60141523 and 60137039. A standby dies, the holder takes a new one, bids against the dead one, wins, and dies. There was one question for all, so the new standby had
lost too, and dropped the only copy. **Cure:** a question for each standby, and a common one after it ([standbys.pml](../models/standbys.pml)). A failover now takes two verdicts in a row and not one.
Not counting the new standby as a copy until the election is over would have been within limit C, and would have lost the same bytes.

**My first version had two holes,** each of which lost an inbox though no node had died, and which 600,000 seeds and the model had missed. An independent reading found both. A standby that had already
won the common question accepted a swap (`210b921`). And with both own questions asked first, a lagging standby could beat the holder and then lose to one that had been demoted (`a697deb`).
The model has neither renewal nor demotion, and does not ask that anybody ends up with the inbox.

## Late errors

- A report of a lost writer no longer waits for another sharer's unconfirmed grant. Such a grant is then set aside if it comes back.
- If the standby is silent when that report is due, waiting readers get `Lost` at once. `WriterLost` could be untrue, since the standby may have taken over.
- **Forewarnings are back.** With the two cures above, ten runs at `1067c49` had 16 violations where they had had 229, and 14 of those were one story: a sharer is cut off from a healthy
  holder while a writer's loss is due. I had first left that alone, as the same thing as limit D. In the nine that I traced the cut came 1.9 to 3.9 s after the writer's fault, by when the holder
  mostly suspects it. So it now tells the readers which node that is. They act only if their own mesh loses it while the holder is silent, so no time travels.
- **Left:** a cut that comes later than 0.6 s after the writer's fault, and before the suspicion. To close that, every reader would have to know every writer's node at all times, at the cost of a
  message to each reader for each move of a writer. To the sharer it is a holder that has failed, which limit D accepts.
- **Left:** a read that waits for saved bytes behind a dead standby and a slow arbiter. Ending it in time would drop bytes that a verdict could still save.

## Forty-five late errors in 1.8 million seeds

At `b8e29c7`, seeds from 100,000,000 in each family. I read every one.

| seeds | story | outcome |
| --: | --- | --- |
| 11 | The reader closed in good order behind a fault that healed in time, and a second fault followed. The checker ran the five seconds from the first. | It now judges that as a close. That showed a hole: a writer on a node that was alone could wait for ever after a close. Closed. |
| 2 | A FIFO's next writer opened just after a second reader had. | The checker's mistake. |
| 5 | A new node with no witness took an inbox over, and gave a dead writer a whole new deadline. | Whoever uses it as a witness now sends it the ages of the dead. My first two guesses, its time of joining and its probes, were wrong. |
| 4 | A write on the reader's node found no mirror behind a cut of data alone, where nodes are lost but never suspected. | It is enough now that one node was lost instead of answering. |
| 2 | A target that had lost its source won a late verdict, and asked that node anew. | The source counts like any other peer that was lost meanwhile. |
| 18 | A second fault struck the node that would have brought the news. | Listed, below. |
| 3 | Starvation, a cut of large packets, and a roster that came late. | Not cured. |

**The second fault cannot always be beaten.** A writer names node A. The reader has moved to B, and A's word of that has not got through. B dies, and four seconds later A falls silent.
To the writer's node this looks exactly like a run in which the reader stayed on A and A has a pause of a second, where an error is forbidden. One cure is that no move commits until every peer has
confirmed its target, so that one paused peer stops the move. For a shared stream, every reader would also have to follow every writer. I kept moves independent of their peers.
The two earlier entries of the list were cases of this, and one had no bound at all. The one entry that replaces them matches only if the error came within five seconds of a further fault on a node that the stream depended on.

**From the next sweeps.** A source that kept its process by a late verdict now reports what it lost meanwhile, and one that gave its process up does not send its own writers after a target that it has lost.
A newcomer gets obituaries from any node that it probes, and can read them whatever the roster. **One cure was wrong:** I let a forewarned sharer act alone whenever its holder was out of step. That put one kind of late
error right, and in three million seeds told some fourteen readers of a loss that had not happened. It is reverted, and the late error is on the list.

## Two more, at the end of the day

- **A write that had been refused was read** (seed 1144459734 at `77055b6`, once in five million). A holder that was cut off lost one reader, the other closed, and it told its writer `BrokenPipe`. Its standby had the write and the first
  reader. `BrokenPipe` now waits until the standbys have agreed to every loss before it.
- **`crashes_during_handoffs` had an error after 6.6 s.** A writer's node crashed, and then the standby's, which also took the arbiter's majority. A holder with an election open keeps a loss to itself, since the writer may have closed in good order at
  a successor. It no longer does so if both nodes hung up before they fell silent. That is a strong sign of a crash and no proof: two resets and then a partition would fool it. After a loss of power the error is still late.
