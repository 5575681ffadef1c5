# A sealed writer missed its stream's end

Status: fixed

**Found by** [repeated runs of a campaign](bug-a-target-missed-the-move-of-a-peer.md) on crowded cores, once in 110.

**How it showed.** A reader is lost while its writer is sealed for a move, and the reader's node dies before the writer runs again. The writer's error came a whole deadline after that second fault.

**Cause.** The source dropped the receipt that told of the loss, since the writer would get another when it attached again.

**Fix.** The source keeps that receipt. It gives it to the writer if it resumes, and else sends it after the commit. A receipt for a broken pipe is still dropped: it says that all later writes were refused, and the writer may have sent more by then.

**Test.** `news_in_moves::a_loss_that_is_told_to_a_sealed_writer_is_not_forgotten`, which failed before. Its first form passed without the fix, because a deadline counts from the last heartbeat. So it tries ten phases.
