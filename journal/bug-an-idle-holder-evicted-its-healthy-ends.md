# An idle holder that received only small packets evicted its healthy ends

Status: fixed

**How it showed.** In the simulator, a shared stream was idle and had saved bytes when large packets stopped reaching its holder. The standby took over, but the writer, on a healthy node, got `Lost`, in 22 of 24 runs.

**Cause.** It came with [the test of idle paths](bug-idle-path-goes-unnoticed.md). That finds such a path blocked after 1.5 s and loses it as little as 1.7 s later, but a standby waited 3.2 s for a holder that the mesh did not suspect.
So the holder lost its ends first, and since it could still send, its standby learnt of their eviction just before it won.

**Fix.** The two extra seconds are for a holder that is only slow. A standby no longer gives them to one whose path the mesh says is blocked. It still bids on time only if another node has echoed a ping of full size.

**Test.** `overlapping::idle_ends_outlive_a_holder_with_saved_bytes_that_receives_only_small_packets`.

**Cost.** A path between a holder and its standby that stays blocked for 1.2 s can cause a failover, which ends no stream, where a late detour would have spared it.
