# Flooded slow links lost healthy nodes, and refused moves

Status: partly fixed

**How it showed.** Twelve nodes at 1 Mbit/s, all writing to all, lost streams within 4 to 9 s. On such links, kept full by other programs, moves were refused as `TargetSilent`.

**Cause.** A full queue drops large packets for seconds, and the clock for stuck frames took that for a cut. Its search for another route added handshakes to the same queue.
A probe had at most 500 ms to be answered, which is less than two full queues take. A sealed move was doubted after 3 s without a frame, and after 200 ms if its process had a broken pipe.

**Fix.** The mesh tells a queue by its probes, which take long and a time that varies (`crates/mesh/src/congestion.rs`). The clock then runs ten times slower, and the core is told.
A move does not doubt such a node unless it is suspected, suspicion allows three round trips, and a broken pipe is no reason for haste. The kernel no longer gives a link up by itself after 13 s of losses.
The clock also stands still for a second after either main loop has lagged, since the moments in which a starved loop had caught up used to add up to a loss.

**Short queues.** With a queue of 5,000 to 12,500 bytes, or of 20 packets, the same twelve nodes still lost streams within 5 s, since the round trip stayed under 220 ms.
Now the links themselves tell: a node whose links together get their bytes through only by repeating over a tenth of their packets has overrun a queue, and says so in its answers.
Counting repeats alone was too slow, because the kernel counts none where it is the machine's own queue that refuses a packet, so that counts too. All the node's links then give way to loss.
Those queues now hold for the 25 to 80 s that they were run.
At first that count took the chance losses of a large window, which are repeated all together, for an overrun. At 5% loss and 200 ms, 14 of 30 runs of `loss_and_a_long_round_trip_only_delay`
then gave up BBR and crawled. The packets of about the last second now count in a link's favour, and none of 45 runs did.

**A queue of ten packets** drops over half of everything, and the same nodes lost each other within 5 s. To give way to loss sooner did not help. There were three causes, each found once the one before was gone.
Every heartbeat between two nodes was dropped, so a node whose links overrun a queue now repeats an unanswered one every 10 ms. No probe came back to show the queue, so there unanswered probes show it too.
And eight knocks in a row failed by chance, so there they count only while most probes are answered. Six runs of 40 s then lost nothing.
In the simulator, with 60% of all packets dropped both ways for 15 s and frames waiting, 2 runs of 300 still lost a peer. None of a thousand does now that
[dropped heartbeats hold verdicts back](bug-suspicion-fed-the-overload.md): `frames_that_wait_behind_a_tiny_queue_lose_nobody_in_a_thousand_runs`.
`idle_nodes_without_udp_outlast_a_path_that_loses_many_packets` is expected to fail: with UDP blocked and 20 to 30% loss, most runs of two minutes lose a peer. There was no time to trace that.

**Tests.** `a_tiny_queue_that_drops_most_packets_loses_nobody`, `frames_that_wait_behind_a_tiny_queue_lose_nobody`, `frames_that_wait_behind_a_full_queue_lose_nobody`, `frames_that_wait_behind_a_short_full_queue_lose_nobody`, `a_burst_of_losses_on_a_slow_path_is_no_reason_for_suspicion`, `a_starved_node_has_time_to_find_a_way_round`,
`a_move_across_a_full_queue_is_only_delayed` and `a_broken_pipe_does_not_make_a_move_impatient`, in the simulator.

**Cost.** Up to 100 heartbeats a second while a queue drops them. [A wrong MTU on a congested path is found late](bug-congestion-hides-a-filter.md). A dead node on a path of 200 ms is suspected after 850 ms, and not 450.
With round trips of 440 ms, a write waits up to 6.8 s for a shared stream's failover, where it waited 5.8 s.
