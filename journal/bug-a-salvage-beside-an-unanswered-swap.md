# A standby made a salvage while a swap was unanswered

Status: fixed

**How it showed.** Seed 1074003875 of an older core. A holder swapped with a node that was paused just then, and the arbiter forgot its verdicts. No node died, but `recover` gave bytes that another reader had read.
If the handover was lost too, the reader got `Lost` in place of its saved bytes.

**Cause.** The old holder stays as a standby, and the other copies still ask its node after the inbox. It had them wait only while it had a tombstone, which went when the mesh lost the successor.
The successor itself it never had wait. Both were told that the inbox was gone from there, which with a forgotten verdict is the case for a salvage.

**Fix.** While its swap is unanswered, the old holder has the other standbys wait, and sends the handover again to a successor that asks.

**Test.** `found::losses::no_standby_makes_a_salvage_while_a_swap_is_unanswered`.

**Cost.** None.
