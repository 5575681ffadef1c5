# A brief pause has a slow opening refused

Status: fixed

**How it showed.** An opening by name had waited for over 4.4 s for a keeper that was only slow. That node was then paused for a second, and the opening failed as `ConnectionRefused`, though the name was bound.

**Cause.** Past its deadline, an opening gave up on a keeper as soon as that was suspected.

**Fix.** The deadline is there for an opening that goes from one dead keeper to the next, and to drop it [made those errors late](bug-openings-waited-or-were-refused-wrongly.md). So it now holds only for an opening that has
met a fault: a try has ended with a loss or a cut, or its keeper has been in trouble for 2 s. Any other waits for its keeper's answer or loss, which comes within 5 s of that node's fault.

The time at which an opening last asked now moves with it. It used to be dropped, or in the simulator read on the wrong clock.

**Tests,** in `found::slowness::`: `an_opening_outwaits_a_slow_keeper_that_is_suspected_for_a_moment`, and for the other side `an_opening_ends_in_time_when_its_slow_keeper_dies`.

**Cost.** An opening that moves has two more fields. One that waits for a seat is looked at five times a second.
