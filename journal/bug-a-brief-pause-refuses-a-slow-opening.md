# A brief pause has a slow opening refused

Status: open

**How it shows.** An opening by name has waited for over 4.4 s for a keeper that is only slow. That node is then paused for a second, and the opening fails as `ConnectionRefused`, though the name is bound.

**Cause.** Past its deadline, an opening gives up on a keeper as soon as that is suspected.

**Not fixed.** To wait for the keeper's loss [was tried](bug-openings-waited-or-were-refused-wrongly.md), and made errors late where one dead keeper leads to another. There was no time for a second attempt,
in which an opening would watch all the keepers at once.

**Test.** `found::open::an_opening_outwaits_a_slow_keeper_that_is_suspected_for_a_moment` is expected to fail.
