# A new copy waited for a slow reader's link

Status: fixed

**Found by** the simulator, with faults that last.

**How it showed.** A standby fell silent, and its holder made the new copy on a reader's node, whose link was slow. The saved bytes had one copy for over 10 s beside idle, healthy nodes. In a scenario, the holder's death 5 s after the standby's lost all 500,000 of them.

**Cause.** No other node was tried while a standby had yet to get its seed, and a node that is only slow is never overdue.

**Fix.** If an exposed inbox's bytes still have one copy a second after the seed was sent, a buddy is asked too. The worse of the two standbys goes once both are seeded.

**Test.** `bystanders::a_new_copy_does_not_wait_for_a_readers_slow_link`.

**Cost.** Where the holder's own link is the slow one, the bytes are sent twice. Only 3% of `shared-budget` rests on two copies, so that is 1 MiB by default.
