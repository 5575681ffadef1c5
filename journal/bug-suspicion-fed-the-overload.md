# Suspicion fed the overload, and living nodes were given up

Status: partly fixed

**How it showed.** With no fault, a shortage of CPU or a full network lost streams by the thousand. The runs here are of a copy of `tessel-peak.toml` cut to 300 nodes, unless they say otherwise.
Each is one run, without link-time optimisation, on a machine that builds and other tests shared.

## A shortage of CPU

On two cores the logs had over 5,000 losses in 90 s. They were not spread: a few nodes were each given up by nearly all their peers, one node at a time.

**Wrong guesses.** That those heartbeat threads were blocked, on a lock of the main loop's or in the kernel while the table of descriptors grew. A sampler outside the nodes found none that went a second without running.
A count inside the thread, each second, showed the cause:

| second | the thread ran, ms | it waited for a core, ms | its TCP connections | probes that came | evidence that came |
| --: | --: | --: | --: | --: | --: |
| 0 to 2.9, in one step | 75 | 2,752 | 1,433 | 1 | 0 |
| 5 | 30 | 1,005 | 848 | 310 | 0 |
| 7 | 41 | 830 | 167 | 2,032 | 2 |

A node whose main loop had a calm second found the starved hubs mute, and so knocked at all its peers, by three routes each. Its heartbeats waited behind those connections. Once its evidence was stale, 300 peers
probed it faster than it could answer, and its witnesses' answers waited behind those probes.

**Fix.**

- The thread sends by priority, and in slices (`crates/mesh/src/send_queue.rs`). One heartbeat answers all 300 peers.
- Its niceness is -20, and no longer -10, at which the threads above got 3% of a core.
- Routine knocks go by UDP, so they need no main loop, and a hub holds no connection for each member.
- All peers are tried at once only when some node answers probes and no knock. In the simulator a node among 400 that was simply cut off had sent 12,915 packets in 5 s; it now sends under 3,200.

With these four the same load on two cores, over TCP, lost no node in 150 s, and nor did `rebalance.toml`, which had logged some 6,000 losses. They were not measured apart on real nodes, and knocks by UDP were not yet in use there.
The first and the last have scenarios that fail without them.

The scenarios then showed three more ways to a false verdict, each now closed. A trial convicted on one early answer, though its later probes fared no better than its knocks. An answer that came too late to prove
anything was ignored, though it said that its sender was behind. And a crowded node counted its 10 s from an old probe, though witnesses had heard the peer since.

## A full network

Loopback was held to 40,000 packets a second, behind a queue of 4,000. Links were made of datagrams, and kept to their budget.

| the mesh | cores | TCP connections opened | packets dropped | outcome |
| --- | --: | --: | --: | --- |
| as above | 3 | 51,000 in 150 s | none, for lack of CPU | Living peers were lost for links that had stalled. |
| Other routes are tried only once a knock by UDP has failed | 5 | 245,000 in 143 s | 50% | No drop for 20 s, and then a collapse that did not end. |
| One budget for all suspicion while the network is full | 5 | 7,300 in 110 s | none | It ended. No write failed, and no node was lost. |

The second row shows that links which keep to a budget are not enough. After one overflow knocks really do fail. The limits on the twelve kinds of probe added up to over a thousand packets a second for each node,
on a network that carried 133 for each, so the mesh alone kept the queue full.

**Options for the sign of a full network.**

| sign | why not, or why |
| --- | --- |
| Unanswered heartbeats | A cut gives those too, and its errors would be late. |
| Late answers | A witness that wakes from a pause gives those. Counting each as a miss failed several scenarios. |
| The links' report of an overrun, alone | Enough to limit what can wait. It may be raised all day on a busy network, so it must put no verdict off. |
| Nine drops within the deadline | Repeated heartbeats made 3% of loss look like many drops, and a death was reported late. |
| **The share of heartbeats that were missed before a later one was answered, beside an overrun or a delay** | Chosen. The dead answer nothing later. |

## Needless failovers

With the finished transport, three such runs lost no node that their logs show, and yet 78 to 1,177 writes failed. Those that were looked at were all of shared pipes. Frames waited seconds for a node's budget while
its probes were answered at once, so copies held elections against living rivals, several in a row, and the writer ended as lost. Why it did was not traced.

A move already waits for a node that is congested and not suspected, and now an election does too. A peer counts as congested while the links of either node overrun a queue. And since a full network leaves
no room for rounds, it takes two unanswered probes there to suspect a peer.

Three runs then dropped 1 to 2% of their packets. In two no write failed. The third logged no lost node, but failed: 204 writes, and violations of promises 1, 5 and 6. No node had been short of CPU in it, so the bench saw no overload
and ended the run 15 s after the load, with streams still at work. That would explain those findings, but it has not been shown.

## Tests

`lab/sim/tests/scenarios/mesh_overload.rs`. Two that were expected to fail now pass: `frames_that_wait_behind_a_tiny_queue_lose_nobody_in_a_thousand_runs` and `idle_nodes_whose_one_way_round_is_starved_lose_nobody`.

## Cost, and what is left

- While a third of a node's heartbeats are dropped, it reports a death after 12 s or more. While the network is merely full, a death is in time, but a large cluster is slow to find a detour or a filter.
- An acknowledgement needs the peer's main loop, so the clock of a stalled link follows that loop. To stop the clock whenever the peer lagged was simpler, but a wrong MTU towards a starved node was then never reported.
- `tessel-tenth.toml` on one core, a quarter of its need, logged 26 losses of living nodes within 3 s in one run, and none in three more of 170 s. [Such losses have been traced since](bug-a-starved-heartbeat-thread-lost-living-peers.md).

[appeals.md](appeals.md) is about a network that suddenly drops half of all packets, and [losses-on-full-and-poor-networks.md](losses-on-full-and-poor-networks.md) about the 204 writes.
