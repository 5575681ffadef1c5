# Switching off a drained node lost the streams that it relayed

Status: fixed

**How it showed.** Two nodes reached each other only through a third. `drain` said that the third could be switched off, and that cost the two their streams.

**Cause.** A drain counted only what the core holds. Relayed links and passed-on probes belong to the driver and the mesh.

**Fix.** The driver tells a draining core of both, and the drain waits for them. A detour through a draining node tests the other relays, and moves to the first that passes.
A drain cannot know of a cut that passes heartbeats and that no frame has yet tried to cross.

**Tests.** In the simulator's `draining.rs`: `the_only_relay_is_not_drained`, `the_only_node_that_keeps_an_idle_pair_in_touch_is_drained_once_their_cut_has_healed` and
`a_detour_leaves_its_draining_relay_for_another`. Every random run checks that a node relays nothing when it says that it is drained.

**Cost.** The drain of a witness takes about 3 s at least, and that of the only relay does not end until the network is mended. A drain's report has a new field, `relayed_links`.
