# A restored disk brought back a service that `kill --from` had ended

Status: fixed.

**Found by** an independent test of the operator's tools. One `state-dir` from a backup started the stolen node's service again, for good.

**Cause.** Copies were deleted without a trace, so that an honest service which had only passed through that node could return.

**Fix.** A service that *began* on that node is now removed, as by `service remove`. A restored copy hears of that from any node that had one.
To remove every service whose copies in reach are all tainted was rejected, since its honest copy may be on a machine that is off.

A thief who forged an earlier node into the history still got the old deletion, and nodes without a copy told a restored leader that all was well. So the removal now goes to every node.
And every node notes each `kill --from`, with a number that the command draws, beside each living name. A copy that learns of one which it has missed carries it out, and no node takes a copy that has escaped one.

**What is left.** A restored copy holds its doors' ports until it has asked another node, and gets workers if every node that has carried out `kill --from` is silent.
It cannot tell that from a crash of every machine, after which a service must start from two disks.

**Tests.** `services::partitions::restored_disks_start_no_worker_of_a_planted_one_with_a_forged_origin`. In `restoring::`: `a_restored_disk_learns_what_kill_from_has_ended`, and `known_issue_nor_does_that_run_until_then`, which is expected to fail.
`security::services::one_that_a_stolen_node_planted_is_deleted` now looks for the command in the files, since the removal is kept in them.

**Cost.** `kill --from` rewrites the file of each living service. The stored record has a new field, which older ones may lack.

**Since then** these facts have moved to the arbiter, which closes what was left: [services-in-the-register.md](services-in-the-register.md).
