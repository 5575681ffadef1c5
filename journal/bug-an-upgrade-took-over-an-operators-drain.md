# An upgrade took over an operator's drain or cordon

Status: fixed

**Found by** independent tests of the operator's tools, twice. `upgrade` restarted, and so opened, a node that had been drained for a repair after the upgrade began; work started there, and was lost when the node was switched off. And it called its own drain off by `uncordon`, which deleted a cordon that an operator had set meanwhile.

**Cause.** A node knew that it was drained, but not for whom. The command guessed from what it had seen at its start.

**Fix.** A drain for a restart has requests of its own, which never end or take over an operator's. The node reports whose drain it has, and the command asks again before each batch and each restart. To look again in the command alone would have left a race.

An independent test of that fix drained a node between the upgrade's last look and its SIGTERM, and lost 4 of 6 jobs. A node that is being drained for a restart now refuses an operator's drain.

A node that speaks protocol 50 cannot say. There, a drain that the upgrade's journal does not list counts as an operator's, and the older requests are used.

**Tests.** In `upgrading`: `it_stops_at_a_node_that_an_operator_has_begun_to_drain_meanwhile` and `a_drain_that_is_called_off_leaves_a_cordon_that_has_come_meanwhile`.
