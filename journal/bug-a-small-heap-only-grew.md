# A small heap only grew, in steps of 2 MiB

Status: fixed

**Found by** the full checks. `campaigns::nothing_piles_up` failed in one of four runs, as its twelve nodes' memory grew from 50.7 to 63.4 MB. It had failed so at `9078b33a` too, from 48 to 61 MB.

**Cause.** The daemon's heap took huge pages, and was not trimmed while it was under 16 MiB. So the first burst that crossed a page's end cost a node 2 MiB for good. Both growths are six such steps.
That is inferred from the sizes: neither run was traced. In [the tree that was set aside](the-second-tree-that-was-set-aside.md), the same load without huge pages stayed between 31 and 41 MB for four times as long.

**Fix.** The heap takes no huge pages, and is always trimmed when the node is calm. `9078b33a` has the old code.

**Test.** That one, unchanged. It fails only by chance without the fix. In three turns each of twelve runs at once, 6 of 36 failed at `14702576` and none at `23e238cc`.
Memory grew by a factor of 1.08 to 1.29 before, and 0.92 to 1.06 after.

**Cost.** [Huge pages had saved 5 to 12% of the CPU](cold-wake-ups.md) of many nodes on one machine, for 2.4 MiB a node. That was not measured again.
