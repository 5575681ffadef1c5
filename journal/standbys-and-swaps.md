# A shared inbox swaps with its standby, and never makes the five-step move

Date: 2027-01-04. Commits: `6698d43`; entry in `e73d6b9`. Numbers: `driftline bench workloads/shared-pipes.toml --delay 1ms`.

**Problem.** A shared inbox must be on a reader's node, so it has to follow its readers, and it has to survive its holder. The
first design moved it with the five steps, changed terms with every mirror, and swapped with the mirror as a special case that was not
modelled. `models/failover.pml` shows two holes where move and failover meet (`SEAL_WHILE_ASKING`, `TARGET_PICKS_MIRROR`).
Working through the change of mirror showed a third, against the promises rather than safety: between the old mirror's
resignation and the new one's seed, one crash loses saved bytes.

**Options.** Compared by reasoning.

1. *The five steps, with the interlocks.* Two protocols that each ask the arbiter about the same inbox, and the window above.
2. *A swap that starts a new term.* This was the first attempt, and it is wrong. If the swap is lost, the old holder asks about term
   *t + 1* and the mirror about term *t*. Both win.
3. *A swap within the term.* The question is about a set of nodes, not about roles. Nothing is visible until every member has it, so any
   member may win, whichever of them was the holder. Being the holder is then only a token that members pass. A member joins by being
   seeded, and leaves by promising never to bid.

**Decision.** The third. Moving is "add a standby there, swap, demote the spare", and every state in between has a node that can take
over. When the standby is on a reader's node already, which placement prefers, the move is one message. Both holes are gone, because
there is no seal for a shared inbox.

**Two kinds of mirror.** A mirror of an inbox with one local reader can never usefully take over, since the reader dies with the holder. So it
is *plain*: it never bids, the holder replaces it without the arbiter, and reads do not wait for it. A dead node then raises no question
for the pipelines that it mirrored, and they keep flowing with the arbiter down.

**A holder that wins keeps its address.** Only a standby's win starts a term. Losing a standby therefore makes nobody attach again.

**Cost.** A standby gets a pulse four times a second, which carries the seats' countdowns. So an idle *shared* stream does have a periodic
cost, against the aim that idle streams have none. It buys detection in 0.8 s, which a failover needs in order to fit, with an election at
the arbiter, inside the references' deadline.

## Options for the read path, measured

`driftline bench workloads/shared-pipes.toml --delay 1ms`, seeds 1, 2 and 3, the versions side by side. The machine was overloaded (load average over
100 on 32 cores), so only the medians say anything; the p99s, of 24 to 101 ms, were the scheduler's. Waits in ms.

| version | all writes, p50 | writes that meet a move, p50 |
| --- | --- | --- |
| **Wakes go out at once; the standby prefers a reader's node** (kept) | 12.3, 10.6, 9.3 | 14.9, 13.1, 10.8 |
| Wakes wait for the standby, like every other answer | 14.2, 13.4, 11.8 | 16.3, 14.6, 13.4 |
| The standby goes to a buddy, whatever the readers do | 11.3, 10.8, 9.3 | 13.1, 13.2, 10.6 |

A wake promises nothing, so it need not wait for the standby, and that saves a round trip. Preferring a reader's node was expected to speed up moves, and
**did not show**: only the move of the holder's last reader gains from it, and the first standby is chosen before the readers have spread out. It is kept
because a standby that takes over on a reader's node can take writes at once.

Parking claims at the inbox would save another round trip. It is ruled out, since it spends bytes on a sharer that has died. A quick patch to put a number on it
broke reads outright (165 to 185 violations a run), so there is no figure for it.

**A bid needs a witness.** The holder bids at 0.8 s and a standby at 1.2 s, so that a cut between the two leaves the inbox with its reader.
Striking every party at every step (`every_step.rs`) showed the flaw: a holder cut off from every node, but not from the arbiter, won, and
a writer and a reader that could still reach each other lost their pipe. 73 of 4,672 cases failed. Making only the holder wait for
a witness, some node that has answered since its rival fell silent, left 11: in the middle of a swap both sides are standbys. Now
either waits 0.9 s longer without one, and none fails. Requiring a witness outright would stop a cluster of two from ever failing over.
Two seeds in a million then showed 0.9 s to be too short for a holder that is only deaf: its standby hears feeds until the link gives up,
starts counting over a second late, and lost by 50 ms. The handicap is now 2 s. In a cut between just the two, the holder's
0.4 s lead was eaten by its tick and its search for a witness, or by a standby that hurried because signs were missing. Now the
holder looks for its witness a beat early and bids at 0.7 s, and a standby hurries only if the link broke.
