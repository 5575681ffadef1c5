# An election left one copy, and the winner's crash lost the stream

Status: fixed

**How it showed.** A pause of a standby of about a second, and then one crash, lost the saved bytes, though a node with all of them lived.

**Cause.** All copies shared one question, so a holder that won dismissed its healthy standbys too. A loser dropped its copy on the verdict alone, before the winner had made another.

**Fix.** A holder first seeds a new standby and names it its heir, with the next question, and bids only then. A standby that wins says nothing until it has an heir and has won a second round
against the old holder, which keeps its copy until then. [succession.pml](../models/succession.pml) checks that no verdict leaves one copy.
A node that finds no heir within 350 ms bids without one, since a cluster of two must fail over too. It then saves nothing until it has a standby again.

**A second standby** that lost to the first still dropped its copy, so the deaths of the holder and the winner lost the stream. Now it stays for the second round, as the old holder does. That needed two more rules,
which [estate.pml](../models/estate.pml) checks. The old holder yields to the winner only once its other standbys have resigned. And a standby that has missed a swap would take the new holder's win for a standby's,
so it must win a *guard* question too, which that holder adds to its own.

The model also found a way to two holders that was older. A holder that lost the first of two questions had no second round for the other, which a third node could win. It has one now.

A standby that loses while the question is being renewed, which takes two round trips, still goes: it cannot tell whether the holder won the other question. The stream then has the winner's copy alone
until that has seeded an heir. [That is still open](bug-a-standby-that-loses-during-a-renewal-goes.md).

**Test.** `surviving_copy::a_brief_pause_of_the_standby_does_not_let_one_crash_lose_the_stream`, `a_standby_that_wins_and_dies_at_once_leaves_the_bytes_to_the_old_holder`, `a_second_standby_outlives_the_holder_and_the_standby_that_has_won`,
`a_standby_that_has_missed_a_swap_does_not_go_on_beside_the_new_holder`, and their neighbours.

**Cost.** The protocol has changed. The first read after a failover waits for a seed and a second verdict, or 350 ms if no third node answers. A swap that leaves two standbys costs two more feeds.
