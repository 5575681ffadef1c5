# A failover undid an attach whose tombstone had gone

Status: fixed

**How it showed.** A writer of a shared pipe had just moved, and a brief silence between holder and standby caused a failover. The writer was lost, though every node lived.

**Cause.** The holder let the inbox's former node drop its tombstone as soon as the writer had attached. The standby lacked that attach, and asked at a node that could no longer lead the two together.

**Fix.** A holder lets no tombstone go until its standbys have every attach.

**Test.** `found::holders::a_tombstone_outlasts_an_attach_that_a_failover_can_undo`.

**Cost.** A tombstone, and so a drain, can last one sweep longer.
