# Channels under faults, on real nodes

The transport had been tested mostly in the simulator. This is a trial by hand at `20a02488`: five nodes, each in a network namespace behind one router, with an MTU of 1,500 and no segmentation offload.
`run 'cat | cat | cat'` carried numbered blocks as fast as it could, and every byte was compared. Three such clusters shared three cores, so only the pauses mean much. No byte was wrong in any run.

| fault | result |
| --- | --- |
| Five moves a second | Whole after 40 moves. The longest pause was 0.15 s. |
| SIGKILL and a restart at once, six times | Each restart got its port, and no `driftline-bye` stayed. A pipeline with a stage there failed with its cause after 3.8 to 4.4 s. The others were whole. |
| SIGKILL of `driftline-bye` alone | The pipeline went on. |
| SIGSTOP for 1.2 s, 3 s and 7 s | Whole, whole, and an error after 4.3 s. |
| Nine cuts between all nodes, of 0.5 to 3 s | Whole. Bytes flowed within 0.2 s of each healing. |
| UDP blocked, both ways or towards one node | Whole, by TCP, after 1.6 to 2.6 s. **65 s after the block had ended, three links of five were still on TCP.** |
| The MTU falls to 1,280, on the router or on the nodes; or large datagrams vanish | Whole, on channels, with pauses of 0.07 s at most. |
| The nodes' MTU falls to 900 | Whole, by TCP, after 1.4 s. |
| A loss of 5%, and of 20% | Whole, on channels, with pauses of up to 0.12 s and 1.3 s. |
| A loss of 5%, and two moves a second | Whole, with pauses of 1.2 to 2.2 s in four runs. `b43c8858` had 1.0 to 3.0 s in three. |
| 150,000 replayed datagrams, during moves | Whole. They were counted as stale. |
| 130,000 damaged, truncated or random datagrams | Whole, with no pause. They were counted as bad. |
| All certificates renewed, and the old ones revoked | Whole, with pauses of 0.07 s at most. |
| A stage's node revoked | The last byte came after 0.04 s, and the error after 4.4 s. |

With offload and no fault, in alternate runs of 2 s on a shared machine, `b43c8858` carried 122, 146 and 118 MB/s, and channels 109, 81 and 154. That is too noisy to rank them.
The kernel had no `netem`, so delay and reordering were not tried.

## A reading of `driftline-bye`

- It keeps one descriptor, its pipe. If `close_range` failed it would hold the node's port for ever, but a node does not start where that call is refused.
- It wakes only when the pipe is written or closed, so a living daemon gets no false goodbye.
- Its goodbyes can be missed, and peers then notice as they would a loss of power. Nothing starts it again if it is killed. The kernel, when out of memory, kills all processes that share the victim's memory.
  And the unit's `KillMode=mixed` has systemd kill it once the daemon is dead, in a race with its sending. The last two were not tried.

## Links stay on TCP

Under moves, a block of UDP for 1.1 s was enough to put some links on TCP, and after one of 1.5 s all ten were there. In another run four busy links of five were still on TCP three minutes later.
They are outside the budget meanwhile, and `status` calls the cluster healthy. Only `driftline_channels` shows it.

Such a link now knocks by UDP and is replaced once that passes (`crates/mesh/src/fallback.rs`). To replace it on a timer alone would reset links for ever where UDP stays blocked.
A reading found a second way to stay: after one dial had been won by TCP, every later one raced TCP at once, which wins while hellos wait for the budget. Any bytes on a channel now end that.
Tests: `lossy_paths::busy_links_stay_on_tcp_while_udp_is_blocked_and_no_longer`, and on real nodes `networks::a_busy_link_leaves_tcp_once_datagrams_pass_again`.
