# A cut-off node took its own probes for starvation

Status: fixed

**Found by** [the peak on 32 machines](the-peak-through-faults-on-32-machines.md), when one machine was cut off for 12 s.

**How it showed.** 62 of that machine's 63 nodes lost their peers on time. One lost them after 10 s, and with them gave up 33 living nodes of its own machine. All 241 violations of the run were that node's.

**Cause.** Each node there had some 900 peers, and asked them all 2.8 s into the cut. That was 57,000 packets in a second from 8 cores, so one heartbeat thread had a probe wait for 200 ms.
A node whose own sending waits, and which has no news of most members, is [uninformed](bug-an-empty-table-passes-for-silence.md): it gives nobody up. That one wait counted for 4.4 s, and the state lasts 2.6 s more, which is just when the losses came.
An uninformed node also sends no last probes. So when the state ended, its neighbours had not been asked for 7 s, and were given up at once.

**Fix.**

- A backlog shows starvation only if the thread sends slowly: too slowly to send its budget's burst of 50 within those 200 ms. A thread that only has much to send is as healthy as before.
- An uninformed node asks its peers in the last second of that state.

| in the simulator | a node with 600 peers is cut off with 19 | 200 threads that all take 60 ms for a datagram |
| --- | --- | --- |
| Before | 580 late losses | Nobody is given up |
| Uninformed only after a witness's slow answer | On time | Living nodes are given up: some get no answer at all |
| A backlog of probes and knocks alone does not count | Late in one phase of three, which was not traced | Living nodes are given up |
| **By the rate of sending** | On time | Nobody is given up |

The second case was then run at 15 costs from 7 to 120 ms. Four gave a living node up, and one does with the second change.

**Tests.** `mesh_overload::so_does_one_whose_last_probes_take_it_a_while_to_send`, and `a_node_asks_its_peers_before_it_believes_slow_witnesses_again`.

**Cost.** One probe for each missed peer, from a node that stops being uninformed.

**Still open.** At 10 ms a datagram a living node is still given up, at the same instant as before. That was not traced. Test: `nor_is_anybody_lost_if_they_are_only_a_little_slow`.
