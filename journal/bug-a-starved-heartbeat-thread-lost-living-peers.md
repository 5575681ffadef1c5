# A starved heartbeat thread lost living peers

Status: fixed

**How it showed.** `tessel-tenth.toml` on one core that builds shared had given up living nodes in one run of four. Three runs of 330 s on quieter cores gave up none, so the shortage was made worse in two ways.
Each runs the 200 nodes of `workloads/faults/full-machine.toml` on one core.

- *Unprivileged:* the nodes may raise no priority.
- *Beside other sessions:* three busy loops in sessions of their own take three quarters of the core, for 12 s in every 24. Niceness counts only within a session or a cgroup, so it does not help against them.

Every verdict was logged with its grounds, and every late step of a heartbeat thread with the scheduler's counts.

| cause | fix | test, in `starved_nodes::` |
| --- | --- | --- |
| The thread stood still for over 4.4 s. The main loop then ran the mesh in its place, took that for a pause, and gave every peer up unasked, with their answers unread. | The loop waits for the thread, which asks the scheduler why it is late. | `nodes_that_have_waited_for_a_core_past_the_deadline_lose_nobody` |
| It had waited for a lock and not for a core, in one case for 5 s and 65 ms, so it did not count as crowded. | The main loop's wait counts too, and so does any standstill that begins while the node is crowded. | `a_standstill_among_nodes_that_are_short_of_a_core_needs_no_explanation` |
| The unluckiest node was silent for longer than the 10 s that a crowded node allows: up to 30 s. | While threads are known to stand still, silence counts for nothing (`crates/mesh/src/starvation.rs`). | `the_unluckiest_node_of_a_full_machine_is_not_given_up` |
| The three probes of a verdict could be from before the peer was last heard. | Only later ones count. | None of its own. |
| A new link inherited its stuck frames' clock with time in it that no sweep had judged. | That time does not count. | A unit test in `stuck.rs`. |

A node that waited in the kernel for 10 s while it started, beside some 3,000 others, was also aborted by its watchdog. That now begins with the loop's first turn.

| verdicts on living nodes, one run each | unprivileged | beside other sessions |
| --- | --: | --: |
| before | 1,481 in 100 s | 2 in 100 s, and over 40 by one node soon after |
| the first three fixes, without the rule for unexplained standstills | 7 in 200 s | 0 |
| all five, with a standstill remembered for 10 s | 26 | |
| with it remembered until the shortage ends | 0 in 200 s | 0 in 200 s |

**Options that were not taken.**

- A longer timer, or one that is a multiple of the node's own longest wait. The waits have a long tail, and a node sees four threads of 200.
- A real-time priority for the heartbeat thread. In one run it took the thread's waits to nothing, but needs a privilege, and where heartbeats take most of a core it would leave the main loops none.
- The kernel's refusal from a dead port, as proof of a death. A crowded node asks one peer a second, so it would come late, and anyone can forge it. A killed daemon's goodbyes are sealed and come unasked, so those now say that it has ended.

**Cost.** While the heartbeat threads of a node and a witness are starved, a loss of power, a pause or a cut is reported only 10 s after that shortage ends. A kill is in time for the peers that had a channel to it.
A node whose thread stands still for 4.4 s is still given up by peers that are not short of a core themselves. They see what a pause would show them, and owe an error for that.
Test, expected to fail: `starved_nodes::the_only_node_whose_heartbeat_thread_gets_no_core_is_not_given_up`.

## Needless elections

Copies of a shared stream bid against a rival that had been silent for about 3 s, even if it answered every probe and said that its main loop was behind. `tessel-tenth.toml` on one core had 96, 216 and 520 bids in three runs of 330 s.

The first attempt held no election at all unless the mesh suspected the rival or found frames stuck. Six scenarios start elections by holding frames back, which shows neither, and a hung main loop does not either.
So the mesh now tells the core when either loop is behind, and only that stops a bid. Peers also complained of stuck frames to every starved node, which made its standbys bid early, and now wait for a second of the clock that allows for the lag.
Test: `a_starved_holder_or_standby_keeps_its_role`.

A rival is still suspected, and so outbid, if its heartbeat thread answers over 250 ms late. With 200 nodes on one core that made 0 to 59 bids a run.
