# An election left one copy, and the winner's crash lost the stream

Status: partly fixed

**How it showed.** A pause of a standby of about a second, and then one crash, lost the saved bytes, though a node with all of them lived.

**Cause.** All copies shared one question, so a holder that won dismissed its healthy standbys too. A loser dropped its copy on the verdict alone, before the winner had made another.

**Fix.** A holder first seeds a new standby and names it its heir, with the next question, and bids only then. A standby that wins says nothing until it has an heir and has won a second round
against the old holder, which keeps its copy until then. [succession.pml](../models/succession.pml) checks that no verdict leaves one copy.
A node that finds no heir within 350 ms bids without one, since a cluster of two must fail over too. It then saves nothing until it has a standby again.

**Left.** A second standby that loses to the first drops its copy. If the holder is dead and the winner dies before it has made another, the stream is lost. The loser cannot simply join the
second round, since the old holder may end that by yielding. `surviving_copy::a_second_standby_outlives_the_holder_and_the_standby_that_has_won` shows it, and is expected to fail.

**Test.** `surviving_copy::a_brief_pause_of_the_standby_does_not_let_one_crash_lose_the_stream`, `a_standby_that_wins_and_dies_at_once_leaves_the_bytes_to_the_old_holder`, and their neighbours.

**Cost.** The protocol has changed. The first read after a failover waits for a seed and a second verdict, or 350 ms if no third node answers.
