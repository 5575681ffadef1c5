# A frozen process counted as a late error

Status: fixed

**How it showed.** `partitions_and_pauses` failed in two runs of five, with an `error_delay` of 6.1 s and no broken promise.

**Cause.** The workload isolates a move's target for 6 s, from the arbiter too. If that strikes between the seal and the commit's arrival, the process stays frozen until the healing (limit B).
It was told of its losses 2 ms after it ran again, as limit A demands. The rule for promise 13 knew that, but the figure left out only the pauses of a node.

**Fix.** The figure leaves out such a freeze too, but only if the move could get no verdict and the process was told within 0.5 s of running. The test and its workload are unchanged.

**Test.** `a_move_in_doubt_shortens_an_errors_time_only_as_limit_a_allows`.

**Cost.** None.
