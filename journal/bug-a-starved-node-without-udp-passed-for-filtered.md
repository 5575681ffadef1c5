# A starved node without UDP passed for one behind a filter

Status: fixed

**Found by** the scenario `a_starved_node_whose_datagrams_are_blocked_loses_nobody_and_a_paused_one_is_lost`, once [smaller budgets](bug-tries-add-up-at-a-slow-machine.md) had changed its run.

**How it showed.** Among 100 nodes, dozens gave up a living one whose UDP was blocked one way and whose main loop was starved. That happened in 5 of 30 seeds, and in 1 of 30 with the old budgets.

**Cause.** Where UDP is blocked, every knock waits for the peer's main loop, so rounds do not count against a peer that lags. Whether UDP is blocked was read from how the answer had arrived.
But an answer can leave the peer by a lifeline and be passed on by UDP.

**Fix.** Only a direct answer shows that the peer has UDP. None of 60 seeds loses it now.

**Cost.** A peer that lags, is cut off from this node and is behind a wrong MTU as well is reported in time, but lost only once it has caught up.
