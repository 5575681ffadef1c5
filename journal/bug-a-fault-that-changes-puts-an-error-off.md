# A fault that changes its shape puts an error off

Status: open

**How it shows.** No data can pass between a stream's ends for over 5 s, and the error comes up to about 2 s late. No byte is lost.

- Seed 51276688: a cut heals for some tens of milliseconds. A heartbeat gets through and starts the mesh's deadline anew, but the link's next repeat comes too late.
- Seed 3071503563: a node wakes from a pause into a filter. The heartbeats are back, and the filter is judged only from then.
- Seeds 51028920 and 51043498: an inbox and its writer leave one node at once, and a partition keeps the writer's new address from the inbox. That waits for the loss of the old node, whose own fault comes later.

**Why it is still open.** No fix has been tried, for lack of time. For the first two the mesh would have to count a silence and a blocked link as one outage, and still give a link that has healed the time to show so.

**Tests.** In `found::deadlines::`, all expected to fail: `a_cut_that_heals_for_an_instant_does_not_put_an_error_off`, `a_loss_is_in_time_though_the_writers_new_address_was_lost`.

**One case is fixed.** A node that woke from a pause answered old probes, and the trial of its path took the pause for the round trip, and waited twice that for its knocks. A quick answer now ends that belief.
Test: `a_filter_that_follows_a_pause_does_not_put_an_error_off`.

**So is a filter that gives way to a wrong MTU.** The first small frame to cross began the trial of the path anew, so that a brief fault just after a healing would lose no stream. That put the loss off by up to 2 s.
But no packet of full size has passed for a whole deadline by then, which is cause enough. The failed rounds now count, and only one more must fail, in case the path has healed.
Test: `idle_paths::a_filter_that_gives_way_to_a_wrong_mtu_does_not_put_the_loss_off`. Two of the first 2,000 sieges on TCP, 23000001459 and 23000001884, had a late error before and after that fix, and were not traced.
