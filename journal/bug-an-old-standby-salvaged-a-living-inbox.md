# An old standby made a salvage beside the living inbox

Status: fixed

**How it showed.** In one random run, a reader of a healthy shared stream got `Lost`, and the inbox was never freed.

**Cause.** A standby's node was paused for 11 s, and the stream went on without it. Soon after it woke, a reader moved there and the inbox followed. The old standby's question was then refused as too old,
so it made a salvage. A reference turns to a salvage if it names the node that made it, and this one did, for the sake of the living inbox.

**Fix.** A node makes no salvage of an inbox that it holds at a later address. It already ignored the other outcomes of such an old election.

**Test.** `an_old_standby_makes_no_salvage_beside_the_living_inbox` in `lab/sim/tests/scenarios/surviving_copy.rs`.

**Cost.** None.
