# A restored disk brought back a service that `kill --from` had ended

Status: partly fixed.

**Found by** an independent test of the operator's tools. One `state-dir` from a backup started the stolen node's service again, for good.

**Cause.** Copies were deleted without a trace, so that an honest service which had only passed through that node could return.

**Fix.** A service that *began* on that node is now removed, as by `service remove`. A restored copy hears of that from any node that had one.
To remove every service whose copies in reach are all tainted was rejected, since its honest copy may be on a machine that is off.

**What is left.** The restored copy runs until it has asked such a node. And a thief who forges an earlier node into a service's history gets the old deletion.

**Tests.** In `restoring::`: `a_restored_disk_learns_what_kill_from_has_ended`, and `known_issue_nor_does_that_run_until_then`, which is expected to fail.
`security::services::one_that_a_stolen_node_planted_is_deleted` now looks for the command in the files, since the removal is kept in them.

**Cost.** None.
