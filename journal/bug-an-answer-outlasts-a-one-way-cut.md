# An answer that outlasted a one-way cut put an error off

Status: fixed

**How it showed.** In one of 20,000 fresh runs of the meshes, a new watch of a node that had been cut off for 7 s ended after 2 s, and not at once.

**Cause.** A probe passed a one-way cut by UDP. Its answer went by a [lifeline](bug-blocked-udp-and-slowness-lose-streams.md), and TCP kept it until that cut had given way to one in the other direction.
The two then counted as in touch at a time when they were not.

**Fix.** A heartbeat or a direct probe is answered by a lifeline only if it came by one. TCP stops sending as soon as it misses its acknowledgements, so such a question shows that both directions have
just worked, and its answer may take as long as it needs. To refuse old answers instead would have missed those that wait only briefly, and could lose a node without UDP on a slow link.

**Tests.** `mesh::a_one_way_cut_that_turns_round_puts_no_loss_off` and `mesh::an_answer_that_sat_out_a_one_way_cut_proves_nothing`.

**Cost.** A node whose own UDP does not get out is heard only once the asker has turned to the lifeline too, which takes 0.9 s.
