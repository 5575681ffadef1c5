# A second standby that lost an election during a renewal dropped its copy

Status: fixed

**How it showed.** A shared stream had two standbys, and its holder died while the question was being renewed. That takes two round trips, and follows every swap that leaves two standbys.
If the standby that won died too before it had seeded an heir, the saved bytes were lost, though the other standby had them all and lived.

**Cause.** The loser had two questions, and had lost the first. The holder might have dropped that one, won the second, and gone on. Had the loser stayed, it could have won the second round unopposed, and delivered the bytes again.

**Fix.** It stays, and if the winner fails it bids for the later questions before the second round. It goes on past one that the winner has won, and goes if anybody else has.
A holder no longer swaps during a renewal, since the guard after a swap covers one question. [estate.pml](../models/estate.pml) now has a renewal, and fails if either half of the rule is left out.

**Test.** `surviving_copy::a_second_standby_that_loses_during_a_renewal_outlives_the_standby_that_has_won`.

**Cost.** A swap that meets a renewal waits for it, up to a quarter of a second.
