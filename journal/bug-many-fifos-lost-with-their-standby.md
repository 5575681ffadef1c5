# Thousands of FIFOs were lost with their standbys' node

Status: fixed

**How it showed.** With about 10,000 FIFOs on one node, the crash of the node that had their standbys lost most of them.

**Cause.** Every FIFO bid, and each flush walked all open queries, so a tick took quadratic time. The holders gave up on a timer before their verdicts had been read.

**Fix.** The names that are being asked about have an index. A FIFO whose readers are with it needs no verdict, and no holder gives up while its bid is unanswered.

**Test.** `surviving_copy::a_holder_waits_for_a_verdict_that_is_on_its_way`. On real nodes, 16,000 FIFOs keep their bytes.

**Cost.** None.
