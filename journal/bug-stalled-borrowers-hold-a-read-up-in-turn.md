# Stalled borrowers hold a read up one after another

Status: open

**How it shows.** Several sharers borrow, as unmodified programs do, and none answers the recall of its loan. A read that is behind them waits 2 s for each, beside saved bytes. No byte is lost.
About 1 in 1,000 of the simulator's runs with borrowers meets it, such as seeds 5062000730 and 5062000740.

**Cause.** Each loan has its own 2 s to come back, and a swap of the holder starts them anew.

**Why it is still open.** No fix was tried, for lack of time. To count the 2 s from when the read began would leave a later, healthy borrower no time to give its bytes back, and those would then be reported as skipped.
To serve the readers that do not borrow first would help only them: a borrower behind other borrowers would wait as before.

**Test.** `loans::a_read_does_not_wait_for_each_of_several_stalled_borrowers` is expected to fail.
