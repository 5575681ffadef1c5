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

**Nodes that nobody had seen.** Two machines could join while the sharer's node was cut off, take the stream and be paused. Once all others had restarted, no node knew of them, and the sharer got `Lost` beside saved bytes.
So the arbiter now remembers each node whose lease has run out undrained, until its name or address is taken or it is declared dead. It names up to 16 of them with each roster, and `declare-dead` lists those that hold a census up.

**What it still assumes.** The arbiter keeps nothing across the loss of most of its members. If that comes on top, nothing that runs has heard of the paused nodes: `so_they_may_if_the_arbiter_has_forgotten_them_too` is expected to fail.
The nodes then know just what they would if those had never started. The only safe rule is never to end a sharer after the arbiter has forgotten, which is the bug that this entry began with.

**What is left is limit J.** While any machine is off, even one that never had the stream, its node may only be paused, and the sharers get `CutOff`.

**Tests.** `census::` in the simulator. Two tests of limit J in `stranded::` expected `CutOff` in a whole cluster. They now keep a third machine off, and expect what they did.
