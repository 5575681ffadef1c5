# One user's full quota and any node's death reset everybody's connections

**Found by** an independent test of the connectors and services.

**How it showed.** Slow clients filled one user's `quota-memory`. A node with no door or worker died, and the connections of root's service at the same node were reset.

**Cause.** A controller takes a late test write, together with any loss, for a sign that its node is cut off, and that resets the connections of all services there. The write also waits behind its user's quota.

**Fix.** The mesh must also say that no node at all has answered lately. No user can bring that about.
The mesh's word alone was considered. The write stays, since it is proof that no second node is to be had, where the mesh may only be between witnesses.

**Test.** `security::services::a_full_quota_and_a_bystanders_death_reset_nobodys_connection`. Two earlier forms passed without the fix: writes that nobody waits for stop just short of the half of the quota at which the test write waits.

**Cost.** None.
