# An answer that outlasts a one-way cut puts an error off

Status: open

**How it shows.** In one of 20,000 fresh runs of the meshes, a new watch of a node that had been cut off for 7 s ended after 2 s, and not at once.

**Cause.** A probe passed a one-way cut. Its answer was held up in TCP until that cut had given way to one in the other direction, and came after 1.4 s. A direct answer counts however late it is,
so that slowness loses no stream. [Lifelines](bug-blocked-udp-and-slowness-lose-streams.md) have given answers a second way to wait, besides the link.

**What is left to do.** No fix was tried. To refuse answers by TCP that are over 1.2 s old would cure this case, but could lose the streams of a node without UDP on a slow and lossy link, which is worse.

**Test.** `an_answer_that_sat_out_a_one_way_cut_proves_nothing` is expected to fail.
