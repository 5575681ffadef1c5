# Moves are slow to end after a wrong MTU has healed

Status: no defect

**How it showed.** Service should be back within 5 s of a healing. In one run of [the audit](audit-of-the-promises.md), with eight nodes on three cores, a move to a node that had had a wrong MTU
ended 5.1 s after the healing, and a read that waited for two moves 5.7 s after. Both moves completed, and no byte was lost.

**Cause.** Overload, which may delay a move. Three more runs on three cores, at `62d9baf1`, told the two apart:

| faults | load | half seconds in which a daemon waited over 0.2 s for a core | slowest moves |
| --- | --- | --: | --- |
| 5 wrong MTUs in 90 s | as before | 1,322 | 6 took over 5 s, one of them 6.6 s between two nodes that had had no fault |
| none, for 60 s | as before | 817 | 5.1 s, and a median of 0.8 s |
| 7 wrong MTUs in 120 s, of each direction | a quarter | 42 | the 9 that were under way at a healing ended within 0.5 s of it, and no promise was broken |

In the simulator, where no node is starved, the longest wait after such a healing was 2.3 s.

**Fix.** None is needed.

**Test.** `found::slowness::a_move_that_a_wrong_mtu_held_up_ends_soon_after_the_healing` keeps it so.

**Cost.** None.
