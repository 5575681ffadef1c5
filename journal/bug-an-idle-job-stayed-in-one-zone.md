# An idle job stayed in one zone

Status: fixed.

**Found by** an independent test of the jobs. After the maintenance of one zone of two, both keepers of a finished job stayed in the other. Its loss, 40 s later, took all the output.

**Cause.** A keeper looked for a further node only when something else woke it, and nothing wakes that of an idle job. The same followed a zone's crash, and a start while a zone was cordoned.

**Fix.** A change of the roster wakes every keeper. A timer was the other way, but would have woken all keepers of a cluster with one zone for ever. The tombstones' timer went too.

A keeper also chose its target anew at each try, from the furthest nodes alone. If those refused it, as for a user whom they do not admit, it stayed on its peer's node though a nearer one was free.
It now asks each node once in a round, and the pauses between rounds grow to 10 s.

**Test.** `jobs::placing::the_keepers_of_an_idle_job_return_to_two_zones`.
