# A filter on a congested path is reported late

Status: open

**How it shows.** Heartbeats pass, TCP or large packets do not, and the path has a full queue at the same time. The error comes after up to 44 s, and a detour after about 10 s. A dead or wholly cut-off node is still reported in 5 s.

**Cause.** It is the price of [not losing healthy nodes to a full queue](bug-flooded-links-lost-healthy-nodes.md). Such a queue also lets small packets by and drops large ones, on some links for well over 5 s. In that time the two look the same from both ends,
so any rule that reports one in time loses streams to the other. The streams were put first.

A path with no queue counts as congested too if its round trip is over 220 ms and varies by 20 ms. To ask for more variation was considered and not done: probes begin only once frames are stuck,
so the quickest of them may itself have stood in the queue, and the streams would be lost again. A bare TCP connect could tell a filter on TCP from a queue, though not a wrong MTU. There was no time to build it.

**Tests.** `a_filter_on_a_congested_path_is_reported_in_time` and `a_filter_on_a_long_and_jittery_path_is_reported_in_time` are expected to fail.
`congestion_does_not_put_off_the_error_of_a_crash_or_a_cut` shows that no other fault is reported later. `a_filter_on_a_congested_path_is_found_out_in_the_end` holds the bound.
