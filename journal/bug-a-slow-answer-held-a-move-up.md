# A slow answer held a move up

Status: fixed

**How it showed.** In seed 4413 of the simulator, a move took 5.08 s though no fault was in its way.

**Cause.** Its two nodes reached each other only through a third, and two others had just died, so the first probe after a lull went unanswered. The second was answered 310 ms later, well before
the peer would have been suspected, since that allows for the path's round trips. But the rule that puts two nodes out of step allowed a fixed 250 ms. So the move waited 2.6 s for an outage that there had not been.

**Fix.** An answer is judged by the same patience in both rules.

**Tests.** That seed, which `scripts/test` runs, and `contact::tests::only_a_gap_that_outlasts_the_probes_patience_puts_a_peer_out_of_step`.

**Cost.** On a path with long round trips, an outage of up to 2.8 s, instead of 2.05 s, can pass without delaying moves between its two nodes.
