# A second standby that loses an election during a renewal drops its copy

Status: open

**How it shows.** A shared stream has two standbys, and its holder dies while the question is being renewed. That takes two round trips, and follows every swap that leaves two standbys.
If the standby that wins dies too before it has seeded an heir, the saved bytes are lost, though the other standby had them all and lives.

**Cause.** The loser has two questions, and has lost the first. The holder may have dropped that one, won the second, and gone on. If the loser stayed, it could win the second round unopposed, and deliver the bytes again.

**Why it is still open.** No fix has been built. To stay, the loser would have to learn who has won the later questions. It can do that only by bidding for them, and a win would then depose the winner of the first.
That needs new rules in [estate.pml](../models/estate.pml), and a mistake in them would repeat bytes.

**Test.** `surviving_copy::a_second_standby_that_loses_during_a_renewal_outlives_the_standby_that_has_won` is expected to fail.
