# A member on an old disk let a revoked node back in

**Found by** an independent test of the operator's tools.

**How it showed.** One member returned with its earlier `ca.pem`. The stolen node registered through it, and nodes that restarted and dialled that member ran the stolen node's programs.

**Cause.** Each member knew only its own file.

**Fix.** Members send what is revoked along with their statuses. A member takes a seat only on others' statuses, so it has caught up before it serves. The ledger would not do, as a new generation starts with an empty one.

**Test.** `security::certificates::a_member_with_an_old_list_lets_no_revoked_node_in`.

**Cost.** The members' protocol has changed.
