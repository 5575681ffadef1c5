# Stalled borrowers hold a read up one after another

Status: partly fixed

**How it shows.** Several sharers borrow, as unmodified programs do, and none answers the recall of its loan. A read that is behind them waits 2 s for each, beside saved bytes. No byte is lost.
About 1 in 1,000 of the simulator's runs with borrowers meets it, such as seeds 5062000730 and 5062000740.

**Cause.** Each loan has its own 2 s to come back, and a swap of the holder starts them anew.

**Fix.** Once a loan has been passed over, the readers that do not borrow go first. Nothing is lent until they have come, or a borrower beside the holder would win the race (seed 5000000053). The 2 s also end on time, where they ran on to the next tick.

**Still open.** A borrower behind stalled borrowers waits as before. To count the 2 s from when its read began, or to halve them each time, would leave a healthy borrower too little time to give its bytes back.
Its idle program would then keep them from the others, which is worse than the wait.

**Tests.** `loans::a_read_does_not_wait_for_each_of_several_stalled_borrowers`. `nor_does_another_borrower` is expected to fail.

## Borrowers behind borrowers

Seed 9000000275 met the open half: a borrower waited 5.9 s behind three that had stalled. Now a loan that is recalled within 2 s of the last one's being passed over gets half that one's time, and at least 0.3 s.
Three take 3.5 s, and each further one 0.3 s, so the wait is still not bounded. `nor_does_another_borrower` passes.

**Cost.** A healthy borrower that comes just after stalled ones has less time to give its bytes back before later ones are granted.
That is why halving had been turned down above. So the time is now halved only once: each further borrower gets 1 s. Three take 4 s, and a read behind four or more is still late.

## Why the rest stays

Only its own loan shows that a borrower has stalled, and loans go one at a time so that each can go back. Three ways round that were thought through, and none was built.

| option | why not |
| --- | --- |
| After a stall, lend to all waiting borrowers at once | None of those loans but the last could go back, so healthy idle programs would keep bytes from the others. |
| After a stall, wake the newest waiter first | A healthy borrower's read stands for as long as a stalled one's. |
| Ask all waiting borrowers at once whether they run | It would work, but needs a new message between nodes, and one that both libraries answer. |

`loans::nor_one_behind_many` is expected to fail.
