# A shared inbox swaps with its standby, and never makes the five-step move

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
