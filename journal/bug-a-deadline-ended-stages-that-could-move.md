# A drain's deadline ended stages that could move

Status: fixed

**Found by** an independent test in which only some nodes admitted the user. The drain tried targets one by one, with growing pauses. When the deadline came, four refusals were enough for SIGTERM, though the node that would have taken the stage had never been asked.

**Cause.** A count of refusals stood in for "it cannot move".

**Fix.** Tries come in passes over all targets, with no pause between targets in the first pass or in one that a deadline waits for. A deadline ends a process only if every target has refused it since the deadline's step fell due, or if the reason is its own. A refusal of the moment, such as a peer that is silent, ends nothing.

An independent test of that fix paused the only target for 3 s, and its silence counted as a refusal. It no longer does: a target that is dead leaves the roster.

The count of four remains for a program that cannot be saved, since nothing says whether an open directory will be closed a moment later.

**Tests.** `daemon::refusals::tests`.

**Cost.** The warning comes later by one refusal for each target. Not timed at 2,000 nodes.
