# A third copy came too late for the writers

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** The holder of 20 FIFOs with three copies lost its power, and the copy that took over lost its own at once. The third had every saved byte, but all 20 writers got `Lost`, though their node was well.

**Cause.** A copy that had been outbid did not bid against a winner that was only silent, and so waited 4.4 s for that node's loss. The writers had never heard of the winner, and gave the first holder up over a second earlier.

**Fix.** A copy that the ledger names as a spare bids against a silent winner after the same time as any standby. Other outbid copies wait as before: one that was the holder is usually cut off from the winner, and would take the stream back from it.

**Test.** `third_copies::its_writers_outlive_the_death_of_the_copy_that_has_just_been_elected`, with the second death 0 to 2 s after the election. It failed at 10 ms.

**Cost.** After a cut between the two surviving copies, the stream may fail over a second time.
