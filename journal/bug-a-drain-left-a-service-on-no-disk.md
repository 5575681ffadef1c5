# A drain succeeded though no other disk had the service

**Found by** an independent test of the operator's tools.

**How it showed.** The other nodes' state disks were full. `drain n0 n1` said that both could be switched off, and the service was gone with them.

**Cause.** The leader stopped waiting once every open node had a controller. One that could not save was neither awaited nor a recruit.

**Fix.** While there are under three safe copies, the leader also waits for each open node that cannot save. `service show` names it, and to cordon it ends the wait.

**Test.** `services::drains::a_drain_waits_for_a_node_that_cannot_save_its_copy`.

**Cost.** In a small cluster one full disk holds up the drain of a node with a service, and its SIGTERM for up to a minute.
