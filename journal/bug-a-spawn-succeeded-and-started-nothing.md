# A spawn succeeded and started nothing

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** With 640 users' clients on a node, another user's spawn succeeded. The child was never started, and the ends that it had been given were lost.

**Cause.** The call checked only `quota-processes`. The bound on clients, and that on programs which have yet to end, were first asked at the start, after the reply.

**Fix.** The call asks both, and keeps the child's place until it starts. A node on which a child is to be placed does the same, and refuses it, so that it starts beside its parent.

**Tests.** `security::waiting::a_spawn_at_the_bound_on_clients_is_refused_or_starts_elsewhere`. `quotas::programs_that_have_left` relied on such spawns succeeding, and now takes the refusal.

**Cost.** A spawn on another node needs a place on the parent's too, as it does for the quota. That place is not kept during the placement, so a child that its target refuses can still find it taken.
