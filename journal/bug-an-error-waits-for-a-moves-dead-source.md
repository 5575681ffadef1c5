# An error waits for a move's dead source

Status: open

**Found by** the full checks: `campaigns::kills_between_seal_and_settled` failed once, with a loss that was reported after 8.0 s. That history was not kept.

**How it shows.** A reader moves, and its target dies just after the commit. The source dies some seconds later. The writer hears of the loss only when the source is lost.

With 18 runs of that workload at once on 14 cores, 5 had a late error at `23e238cc` and 1 at `2ad7e6d9`. Those nodes were overloaded, and not every such error has this cause. Two histories with errors after 7.6 and 8.4 s had this order of deaths.
[An earlier failure of that test](bug-benches-of-the-tests-starved-each-other.md), which was put down to starvation, may have been the same.

**Cause,** from the simulator's trace. A writer that loses the target turns back to the source, which may have resumed the reader. If that has died meanwhile, the writer waits for its deadline too.

**Not tried.** To give a silent source up early would end streams in a brief cut. The source could instead tell the writers as soon as it can no longer resume.

**Test.** `late::a_moved_writer_hears_of_its_moved_readers_death_though_the_old_node_dies_too` is expected to fail. The campaign is unchanged, and so can still fail by chance.
