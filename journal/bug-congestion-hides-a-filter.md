# A filter on a congested path is reported late

Status: open

**How it shows.** Heartbeats pass, TCP or large packets do not, and the path has a full queue at the same time. The error comes after up to 44 s, and a detour after about 10 s. A dead or wholly cut-off node is still reported in 5 s.

**Cause.** It is the price of [not losing healthy nodes to a full queue](bug-flooded-links-lost-healthy-nodes.md). Such a queue also lets small packets by and drops large ones, on some links for well over 5 s. In that time the two look the same from both ends,
so any rule that reports one in time loses streams to the other. The streams were put first.

**Test.** `a_filter_on_a_congested_path_is_reported_in_time` is expected to fail. `a_filter_on_a_congested_path_is_found_out_in_the_end` holds the bound.
