# Sharers were cut off for ever from a stream that had ended

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), seeds 207, 513 and 708088, sharers got `CutOff` at every read until the round ended, though every machine was back.

**Cause.** A standby died while the arbiter could give no verdict. Its holder had no saved byte to keep, so it gave up, and sent its readers after the standby, which [might have won and saved later writes](bug-a-stale-copy-ended-its-sharers.md).
No copy was left anywhere. But the readers knew only that the standby was dead, and a dead copy may have handed the stream on first.

| option | why not |
| --- | --- |
| `Lost` once the known copies are dead | It loses the bytes of a stream that was handed on. |
| The empty holder stays, and goes on asking for its verdict | In a storm the arbiter has often forgotten the question. Nor does it help where the holder is the one that died, or both did. |
| `Lost` after some time with no holder asking after the reader | A paused holder asks nobody. |
| **Ask every node** | Chosen. It ends every case, however the last copy went. |

**Fix.** `crates/core/src/census.rs`. A node whose straggler knows only dead copies asks the whole roster. [An earlier look](trails.md#a-straggler-at-a-dead-end) had turned that down, since a paused node drops off the roster.
So each node now remembers the nodes that it saw leave, unless they were drained or are known to be dead, and vouches for nothing while there is one. A straggler takes that memory along when it moves.
Two rounds must find the same trails, or a stream could have dodged the questions by a swap.

**What went wrong.** The first round never ended if a dead node was still on the roster beside its successor, as it can be in the simulator. The dead are not asked now.

**What it assumes.** Some node on the roster, or one that the straggler has been on, has seen each node that has a copy. That fails only if every node with a copy has been off the roster since before all of those started, and reaches none of them.
`so_they_may_if_they_came_and_went_while_the_sharers_node_was_cut_off` plays that, with two machines that are new to the cluster, and is expected to fail. The nodes that answer then know just what they would if the paused ones had never started, so no rule of theirs can be right in both cases.
A cure needs a lasting register of machines at the arbiter, and has not been tried.

**What is left is limit J.** While any machine is off, even one that never had the stream, its node may only be paused, and the sharers get `CutOff`.

**Tests.** `census::` in the simulator. Two tests of limit J in `stranded::` expected `CutOff` in a whole cluster. They now keep a third machine off, and expect what they did.
