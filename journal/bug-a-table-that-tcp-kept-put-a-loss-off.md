# A table that TCP had kept put a loss off

Status: fixed

**Found by** the scenario `a_policer_that_drops_half_of_all_packets_costs_only_the_dead`, once another change had given it other runs.

**How it showed.** At 50% loss, one node gave a dead peer up more than 5 s after its death.

**Cause.** A witness counts the time that a heartbeat may have spent in a lifeline as time for which it held it. The client dated the answer by its own stamp plus that time, which is then too late.
The same answer came by UDP, and 1.4 s later by the lifeline, and its ages were taken for fresh both times.

**Fix.** The ages in an answer that comes by TCP count from the stamp that it echoes, before which it cannot have been sent.

**Cost.** Where UDP is blocked, evidence counts as older by as long as the witness held the heartbeat.
