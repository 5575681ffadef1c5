# Moving the arbiter as documented lost every job

**Found by** an independent test of the guides.

**How it showed.** With an all-new list of members, the guide's steps lost a finished job's output. Each SIGTERM gave up after 60 s.

**Cause.** The guide stopped the old members before any node knew the new ones, so no node could be drained.

**Fix.** The nodes get both lists first. With three nodes, and one member replaced by another, a job kept its output through those steps. That was tried once, and has no test in CI.

**Cost.** A second rolling restart.
