# A handover that was lost beside a second standby left the bytes to `recover`

Status: fixed

**How it showed.** Seed 51294101. A holder swapped with its only reader's node just as that was paused, and the arbiter forgot its verdicts. The reader got `Lost`, though no node died.

**Cause.** The old holder had no reader to stay for, and gave its copy up. It remembered that only if its successor was the only other standby. Otherwise nobody could vouch that the inbox had not gone on.

**Fix.** It remembers all the standbys of the swap, as a holder does that gives up. The reader's node inherits once the others have resigned.

**Test.** `found::losses::a_paused_reader_inherits_from_a_holder_that_had_swapped_with_it_beside_another_standby`.

**Cost.** None.
