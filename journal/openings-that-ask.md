# Openings that ask, and the last word on a connection

Date: 2027-01-05. Commits: `9e6a345`, `da09c58`; entry in `eefcd33`. Numbers: `cargo xtask sim`.

Follows [asking.md](asking.md) and [seed-sweep.md](seed-sweep.md).

## Openings

**Problem.** An opening by name had three patiences, which had to be short enough for the five seconds and long enough for a slow link. Openings and connects
were 461 of the 1,223 failures in 4.2 million seeds. The deadline was there because the arbiter names a dead keeper for the 10 s of its lease.

| who frees a dead keeper's names? | why not, or why |
| --- | --- |
| Every node that loses it tells the arbiter | The loss of a zone would be hundreds of queries from each survivor. |
| The arbiter believes whoever says so | A node that is only cut off from the asker would lose its names to a second owner. A loss must not decide ownership. |
| **An opening says which keepers it has lost, and the arbiter ends the lease of those that have been silent to it for 4 s too** | Built. It costs nothing until somebody wants the name, and a node that was wrongly taken for dead comes back as after any lapsed lease. |

These were compared by reasoning. The arbiter now names up to eight keepers, so that all are watched at once and lost together, and a joiner looks its inbox up
at them. No named inbox is published in the directory any more.

**Wrong guess.** That a node which has been lost once is cheap to lose again. Each time takes 350 ms, and standbys redirect to their dead holder, so two or three of those in a
row broke the five seconds. The opening now carries its losses, through moves too, and is not sent back to such a node unless that answers.

**A second one.** A node that had just started gave each listed dead node the whole deadline anew, so witnesses now tell it their ages. The first version had a witness list
itself among the silent, and a newcomer then gave up a healthy peer. The vigils found that.

## Connections

**Problem.** The caller's node granted a connection to the first claim, so the accept had to wait for the answer. A caller that died held it for 4.4 s.

| option | why not, or why |
| --- | --- |
| The accept gives way, and a late grant waits at the station | If the sharer then leaves or closes, a connection that was reported as made is reset by a pause of half a second. |
| A claim is good only while it is fresh | The answer can still be delayed after the grant, so the station can never know. |
| **Claim, offer, verdict: the sharer's node decides** | Built. A dead sharer now holds up the one connection that it was offered, which it would have reset anyway. |

It costs one more frame, and `connect` returns one round trip later. That was not measured on real nodes.

An audit had seen a connection on an isolated node neither made nor refused for 6.5 s, in a plot that cuts a move. That run was not replayed. But a sharer whose move is in doubt
did stay signed in, and a scenario showed just that wait; such a sharer now stops counting when its process's peers are told not to wait.

## Drains and detours

A draining relay now counts the links that it carries, and the answers to probes that it passes on. The second is for an idle pair across a cut, which has no detour yet.
It makes the drain of a witness last at least 2.8 s. A detour through a draining node tests other relays whenever it tests the direct path.
A cut that nothing has yet tried to cross is known to nobody, so the seeds put off the switching off of a third node while one is in force.

## What fresh seeds then found

`cargo xtask sim`, 1,148,000 seeds from 53,000,000, 1,053,000,000 and 2,053,000,000 on: 150 failed. Of those, 19 were openings and connects, 20 were moves that waited over 5 s,
and 8 left an inbox behind. No drain failed, and the arbiter was never asked without a fault. These had no fault behind them, or lost something:

| what happened | cause | cure |
| --- | --- | --- |
| A passed end was lost | The inbox sought it on the node that confirmed the read, to which the reader had moved since. | The grant remembers where it was last claimed. |
| A listener had no name | A joiner on its node kept and released the name before the listener's own answer came. | A listener always keeps its name anew. |
| A connection was refused beside a live listener | It had asked one that it remembered, and the arbiter was down. | The error says that the arbiter is unavailable. |
| An inbox was never freed | Two keepers of a passed writer met on one node, and each left the last word to the other. | Its seat is removed at once. |
| A process was lost | A target refused a move that its source was already sealing, and did not remember that it had. | It remembers. |

Most of the moves that waited were held back by the rule that two nodes must be in step. Those, and most of the openings that hung, are still open.
