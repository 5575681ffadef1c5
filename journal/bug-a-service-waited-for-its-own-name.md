# A service waited for its own name

Status: fixed

**Found by** the full checks: in `security::services::one_that_a_stolen_node_planted_is_deleted` a service was back 5.75 s after its nodes had restarted. One had taken 5.9 s before, on three busy cores.

**Cause.** A new leader first tried to make the workers' listener, and joined it only when that had failed. But a `Listen` waits for a name in use to come free: 1 s if its keeper is suspected, and 3 s if the arbiter's answer has taken 100 ms.
A trace showed the 1 s in a return of 3.7 s. That the late runs had the 3 s is by reading and by their times; a slow answer was not staged.

**Wrong guess.** That a recruit for a dead node made the leader catch up again. Restarts up to 3.2 s apart made no return later.

**Fix.** The leader joins first, which fails at once if there is no such listener. That test's service is now back after 2.6 to 2.8 s in four runs, against 3.7 to 3.8 s.

**Test.** That one, unchanged. It failed only by chance without the fix.

## The same wait in the election

It failed again at `c1530d27`, after 5.54 s. A controller also began its *election* with a `Listen`, and connected to the leader only when that had failed. After one slow answer that took 3 s.
The leader hires 2.4 s after a second copy has reported, and the log has the hires at 5.46 s. With an arbiter that was stopped in bursts as a copy restarted, that copy reported 2.7 s after the last burst.

**Fix.** A controller bids and connects side by side, so neither waits for the other.

| other guess | result |
| --- | --- |
| The leader asked the dead node again, and hired nobody meanwhile | It could, and no longer does. But in that test the leader had never heard that node, so this was not the cause. |
| A listener's desk on the dead node delays a connect or a join | Each of three nodes has a desk of every listener, so every run met that, and the usual one takes under 3 s. |
| The only worker is sent to the dead node | Staged with one worker, and doors on both other nodes: it was ready after 3.0 s. A change of the placement was dropped. |

**Tests.** `services::starts::a_slow_answer_of_the_arbiter_keeps_no_copy_from_its_leader` and `envoy::tests::a_leader_waits_for_a_node_that_it_has_never_heard_but_not_for_one_that_it_asks_again`.

**Cost.** A controller without a leader goes on bidding while its connect waits.
