# A drain offered each process to the same node for ever

**Found by** an independent test of the operator's tools.

**How it showed.** With three nodes and six idle jobs, some drains never ended.

**Cause.** One counter chose all targets. Refused processes were tried again together, so if their number was a multiple of the number of targets, each got the same one every time.

**Fix.** A refused process goes to each other target before any gets it again.

**Test.** `daemon::drain::tests::a_refused_process_is_offered_to_every_target`.

**Cost.** None.
