# Moves are slow to end after a wrong MTU has healed

Status: open

**How it showed.** Service should be back within 5 s of a healing. In one run of [the audit](audit-of-the-promises.md), with eight nodes on three cores, a move to a node that had had a wrong MTU
ended 5.1 s after the healing. A move from another such node ended 4.4 s after it, and a read that waited for that process, and then for its own move, 5.7 s after. Both moves completed, and no byte was lost.

**Cause.** Not found. Daemons waited half a second for a core, and the median move then took 1.3 s, so it may be only overload, which may delay a move.

**Fix.** None was tried, for lack of time.

**Test.** None. It has not been seen in the simulator.

**Cost.** None.
