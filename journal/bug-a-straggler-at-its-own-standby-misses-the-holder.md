# A sharer that had waited at its own standby missed a holder that was back

Status: fixed

**How it showed.** Found by random stories of a shared pipe in the simulator. A sharer had been given up once, and was cut off again with the standby on its own node. Its read waited there
for a verdict, and failed just after the cut had healed, though the holder still had saved bytes for it.

**Cause.** The search for the inbox had run out during that wait, and was not begun anew when the standby sent the sharer away.

**Fix.** A sharer that is parted from a standby searches again if its last holder answers.

**Test.** `found::returns::a_straggler_that_has_waited_at_its_own_standby_goes_back_to_the_holder`.

**Cost.** Such a read's error can come 0.3 s later.
