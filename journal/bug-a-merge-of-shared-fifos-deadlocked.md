# A merge of shared FIFOs deadlocked

Status: fixed

**Found by** an independent test on real nodes.

**How it showed.** At the default limits and with no fault, a program that took 64 KiB from each of 12 FIFOs in turn stood still. Each FIFO had a write of 4 MiB, and an idle reader on another node.

**Cause.** The merge must have begun a write of each FIFO at once. A sharer elsewhere outlives the holder, so all those bytes needed a new copy within 5 s of a death, and `shared-budget` kept the last writes out.

| option | why not |
| --- | --- |
| An error in place of the wait | [Tried](bug-writes-waited-in-silence-for-memory.md). Sharers that have only stalled look the same, and must cause none. |
| Take the write as it is | Two deaths more than 5 s apart could lose it. |
| Hold some of the FIFOs at their other sharers | It multiplies the bound by the number of those nodes, and no more. |
| **Take the write once the stream has a second standby** | Chosen. |

**Fix.** `inbox/third_copy.rs`. Such a stream is *overdrawn*. Its bytes outlive any two deaths, so they count against no budget, and their new copy waits for those of the others.
This option had once been turned down because a nominee does not know the other standby. The ledger now names both. A nominee needs no more, since an outbid copy already stays until its successor has two.
A cluster with no third node takes the write at once: no reader outlives both copies there.

**Checked.** The merge ends on real nodes. With every exposed stream forced to be overdrawn, 10,000 stories from 960000000 passed.

**What went wrong.** An independent test could not drain the idle node of three, since its third copies waited for a successor. They now go if no node could be one (`a_third_copy_that_no_node_can_replace_holds_up_no_drain`).
Third copies also filled the node that was to take its other standbys, so only exposed bytes now count against those.
The same test had a merge wait for a third node that reached only the arbiter. A node that is suspected now counts as none, and gets its copy when it is back.
That showed that an idle overdrawn stream with one standby came to rest, and never looked for a second again. It no longer rests.

**Cost.** Such a write waits two more round trips, and crosses the network once more. After a holder's death on a slow link, an overdrawn stream can wait over 5 s for its turn.

**Tests.** In `recopying::`: `nor_do_they_if_each_has_a_sharer_elsewhere`, `a_merge_beyond_the_budget_ends_in_any_cluster_and_leaves_no_third_copy` and `writes_beyond_the_budget_outlive_any_second_death_five_seconds_after_the_first`.
`a_stream_takes_one_write_beyond_the_budget_and_only_for_a_reader_that_waits` bounds the bytes.
