# Keepers passed one quota, and were stranded by another

Status: fixed.

**Found by** an independent test of the jobs. A user who moved their own keepers kept 240 MiB on a node, under a quota of 64 MiB. And after one crash, with 170 jobs on three nodes, some had one keeper for good, and `attach` gave nothing.

**Causes.** Unread output only stopped further reads; no move looked at it. A keeper's copy begins on its parent's node, which killed it at the quota of processes, and a lone keeper answers no command.
By reading, a user also supplied the whole state of a first keeper, and could choose offsets at which its output counted as nothing.

**Fix.** A keeper does not move in past `quota-memory`. A first keeper is made from a description alone, and copies are of a kind that no client can launch.
A copy always has a place on its parent's node, so the job can be read. It goes past another node's quotas only after every open node has refused it, and only if its old peer's node is gone or its own is being drained.
Without that last condition a user could pile keepers up by killing them. Keepers never count for a user's last place, or no command could come to remove them.

The first form of this lost a job of the 170 with both its keepers. We infer that they had shared a node, left it at once and met on another, where no third had room. Now only one of a pair ever moves of its own accord.
The same run showed that no copy at all was made in the 10 s after a crash: each was first offered to the dead node, which the roster still listed, and a user's moves go two at a time. That node now comes last.

In a drain a keeper that was refused now looks for a node itself, and in the end takes one that does not admit its user, as a stream's copy would. Before, one such node held the drain up for ever.

**Tests.** `jobs::placing::a_move_takes_no_node_past_the_quota_of_memory_unless_a_drain_has_no_other_way`, and `security::jobs::jobs_at_the_quota_of_processes_keep_two_copies_and_can_be_read_after_a_crash`. The forged state has none, as no message can carry it now.
