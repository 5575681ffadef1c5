# The copies decide a question that the arbiter has forgotten

**The problem.** 20 of the 23 varied stories that failed in 100,000 ended in a salvage. In the four that we read in full, the arbiter forgot its verdicts during a cut, and then all copies met again, alive.
Two nominees had outbid each other in turn, up to 18 times, as each reached only the arbiter. A copy with no verdict could go on only if the holder that it had outbid yielded, and a nominee
[may not yield](regrouping.md), since it does not know all the copies. So the bytes went to `recover`, and the readers got `Lost`. The late handover of `regrouping::` was the same gap by another road.

**Options.**

| option | why not |
| --- | --- |
| Let a nominee yield in more cases. | Each case needs its own argument that no third copy goes on, and the last such argument read bytes twice. |
| Let a standby nominate itself when its question is refused, and ask all copies only for the final win. | A holder trusts a nomination, so a standby that was left behind could depose it. |
| Number the ledger's regroupings, and let the highest go on. | An heir that has missed its holder's win has a lower number, and is not behind. |
| **Answer the same question among the nodes.** | Chosen. The election gets an answer that the arbiter could have given, so none of its rules or models changes. |

Only the last was built. A node remembers each verdict that it hears. One whose query is refused polls the nodes that its copies name, and those that they name. A verdict that one has heard stands.
If none has, each promises to hear none, and the poller's bid stands. `models/poll.pml` holds for four nodes (10.8 million states), and fails without each of its three rules.

**What it gains by itself.** All 20 stories pass, and so does `regrouping::a_nominee_outlasts_a_forgotten_verdict_and_a_handover_that_comes_late`. No other scenario changed.

**What went wrong on the way.**

- A poll was first kept for 30 s after its election had last asked. The greater node's idle poll then held up the lesser one's, and readers were refused for that long (story 82084719). It is now dropped after 2 s.
- The greater node at first did not answer at all. If it could not know of a death, neither poll ever ended (83014827). It now names its neighbours all the same.
- A drained node takes its verdicts along when it is switched off. A standby that woke later made a salvage beside the living stream. A poll that meets a dead node now asks the directory first.

**Cost.** Nothing without a failover, but for one record at a swap among three nodes. A node keeps at most 131,072 records, and says so of an era of which it has dropped one; the bytes then go to `recover` as before.
A salvage comes about half a second later. A node that may have heard the verdict and stays off now holds the stream up until it restarts or is declared dead, where some such streams used to be salvaged.
