# Suspicions outlasted a brief partition by ten seconds

Status: fixed

**Found by** an independent test of the limits on 100 real nodes.

**How it showed.** For about 10 s after a partition of 1.4 to 3 s had healed, sealed moves stood with their programs frozen, on idle cores. A move waits for a suspected peer, and only that peer's answer ends a suspicion.

**Cause.** With more than six peers in trouble, every probe had to leave 45 of the bucket's 50 tokens, and the partition had left about one. Two more rules had the same effect.
A peer whose last probe was older than the deadline counted as hopeless, though it had only not been asked again. And a swamped node passed a peer over for a second once its probe was put off, so refunds could not double.

**Fix.** The reserve is kept only against peers that are not heard. A suspected peer with a fresh proof counts as heard, and is looked at as soon as a quick answer has paid for its probe.

| simulated: the last suspicion ends, s after the healing | 48 nodes | 100 | 48, with a queue of 0.4 s for the first second | 100, the same | 400, the same |
| --- | --: | --: | --: | --: | --: |
| Before | 9.7 | 10.5 | 10.9 | 11.2 | 11.8 |
| With [shared budgets](bug-tries-add-up-at-a-slow-machine.md) | 11.9 | 13.2 | 13.8 | 15.6 | 7.5 |
| And no reserve against the heard | 0.5 | 1.2 | 13.9 | 10.6 | 7.5 |
| And a fresh proof counts as heard | 0.5 | 1.2 | 7.3 | 6.5 | 7.5 |
| **And refunds end the wait** | **0.5** | **1.2** | **4.5** | **4.6** | **4.9** |

A free probe for each peer that returns was not built: all nodes would send theirs at once, to a machine that may only just have recovered. Refunds start with one and double.

On 100 real nodes, in three runs of each release in turn, service was back 11.3 to 11.6 s after the healing before, with 60 to 90 hangs. Now it is back after 4.2 to 5.6 s, with none. The control without a partition passes in both.

**Test.** `suspicions_end_soon_after_a_brief_partition`.

**Cost.** Peers that are heard and do not answer can now empty the bucket. The runs of overload did not change with it, but for the narrow networks, where one of 24 lost 4 peers for 10.
