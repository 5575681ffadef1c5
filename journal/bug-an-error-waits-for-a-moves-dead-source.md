# An error waited for a move's dead source

Status: fixed

**Found by** the full checks: `campaigns::kills_between_seal_and_settled` failed once, with a loss that was reported after 8.0 s. That history was not kept.

**How it showed.** A reader moves, and its target dies just after the commit. The source dies some seconds later. The writer heard of the loss only when the source was lost.

With 18 runs of that workload at once on 14 cores, 5 had a late error at `23e238cc` and 1 at `2ad7e6d9`. Those nodes were overloaded, and not every such error has this cause. Two histories with errors after 7.6 and 8.4 s had this order of deaths.
[An earlier failure of that test](bug-benches-of-the-tests-starved-each-other.md), which was put down to starvation, may have been the same.

**Cause.** A prepared target offers itself to the writers as their refuge. When the source then said that the inbox had gone there, `Route::note_swap` took that for a holder that had swapped with its standby,
and made the source the new refuge. A writer that lost the target turned to that node, which had nothing, and waited out its silence too.

**Wrong guess.** The first reading of the trace was that the writer turned back because the source might have resumed, and that a new frame was needed. The rank of the attach shows otherwise: it is of a new term, which a stream with one reader never has.

**Fix.** Only a refuge of a later term is a standby.

**Test.** `late::a_moved_writer_hears_of_its_moved_readers_death_though_the_old_node_dies_too`, which failed before. The campaign is unchanged.
