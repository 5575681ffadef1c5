# A straggler kept a move from ending

Status: fixed

**How it showed.** A process ran on its target, but its move was not reported, and it could not move again, for as long as a sharer's node stayed away. Seed 31035183 showed it.

**Cause.** A move ends once every seat of the inboxes that came along is attached. A sharer that was made and given up meanwhile keeps its seat, and may never attach.

**Fix.** Stragglers are not waited for.

**Test.** `stragglers::a_straggler_does_not_keep_a_move_from_ending`.

**Cost.** None.
