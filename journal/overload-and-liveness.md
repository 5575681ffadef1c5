# Why overload still gave living nodes up, and what a node does first when it is short of time

Date: 2027-01-05. Commits: 8cab082, b5347e8 to a973b28, 51e14a9. Numbers: `scripts/campaigns '^overload/'`, and `driftline bench workloads/scaling/idle.toml` under `taskset`.

Follows [overload-at-the-edge.md](overload-at-the-edge.md). Nothing here had link-time optimisation, and each figure is of one run unless it says otherwise. Links were on TCP, but where datagrams are named.

## What lost streams

The campaigns lost streams too seldom to study. So the shortage was made worse until they always did, with the reason for each verdict logged.

| run | seen | cause | cure |
| --- | --- | --- | --- |
| A tenth of the peak on 500 nodes and two cores, on datagrams | 7,482 peers lost, nearly all heard a second before and never probed | A starved loop reported a stall up to 16 s after it began, and all of that time counted. | A stall of a channel or a detour counts from 0.6 s before its report. The same run then had no violation. |
| Found by reading | | A dial's clock ran whenever neither loop was behind at that instant, and such instants add up. | It stands still for a second after any lag, as a channel's did. |
| 2,000 nodes opening 400,000 streams on 7 cores | Single nodes silent for over 4.4 s, and then 260,000 datagrams a second | The kernel's stacks showed heartbeat threads waiting for the lock of glibc's main arena, which a preempted main loop held. Small blocks cross between the threads, and `realloc` locks the arena that a block came from. | [`lender.rs`](../crates/node/src/liveness/lender.rs) |
| The same on a virtual machine of 8 cores | Daemons aborted by their watchdogs | The watchdog left out time spent waiting for a core, but the kernel counts a wait only once it has ended. | It counts the time that the loop has run or been blocked. |

The first run with the lender passed the point at which the one before had failed, and then lost nodes in another way, which is under "Still open". In the watchdog's run all nodes had first lost touch with the arbiter, whose threads were then below the heartbeats' priority. They are level again.

**The allocator's lock.** Three cures were weighed, and only the last was built.

- Another allocator, whose frees take no lock. It would undo what [cold-wake-ups.md](cold-wake-ups.md) gained from glibc's heap, and leave the kernel's locks.
- No allocation that crosses threads. Nothing would check that, and one `Vec` in the mesh would break it.
- A thread that lends the main loop priority whenever the heartbeat thread is blocked and late. It need not know which lock that is. It costs a thread, and one system call for each heartbeat.

**Wrong guess.** That the mesh's own lock was the only one that mattered. It had been the suspect for the silences of the campaigns before, and lending priority for it was right but not enough.
A real-time policy for heartbeats was not tried: it helps no thread that is blocked, and would let a flood take a whole core.

## What heartbeats cost

On 500 idle nodes their threads took 0.47 cores, and nearly all of it was waking cold. They now take 0.25.

- A calm node no longer wakes for its witnesses' answers. They wait in a socket of their own until its next heartbeat.
- A sweep looks only at peers that are unsettled, and rides on a heartbeat.
- A starved node does not probe peers about dials that its own lag explains.

2,000 idle nodes on datagrams took 2.04 cores and 33,729 datagrams a second over 100 s, on 7 cores and with counters built in. That was before b5347e8, and before the channels' changes of 98aa94a.
With both, the standard run on the same 7 cores took 209 s to open, and not 105 s. It lost nothing, but 25,854 pipelines stalled for over 15 s as they closed, so its 2.65 cores do not count.

Beating all three witnesses at once would save more, but leaves calm evidence 1.75 s old, where 1.8 s is stale.

## What starved pipelines

A door took 32 new connections for every 32 events of its old ones, though each connection has five or more. So thousands were under way, and a pipeline on that node waited behind them all.

| `tessel-tenth` | on one core | at four times its rates |
| --- | --- | --- |
| Before | 257 stalls | |
| Cheaper heartbeats | 6 stalls | |
| Timers take their turn among sockets, and a door takes 4 at a time | None | 20: pipelines' timers now waited behind 6,000 sockets, and the kernel's backlog overflowed |
| **Connections have queues apart from programs', and a door takes 8 each time that its own have been served** | None | None, in three runs |

## Moves against writes

In the last 20 s of `storm`, moves took half of a full machine. The worst second's bytes, in MB, and its pace:

| | half the cores | a quarter |
| --- | --- | --- |
| Eight moves at a time | 60, 0.54 | 41 to 45, 0.49 to 0.52 |
| A gap by the average wait for a core | 80, 1.00 | 58 and 60, but moves hung |
| **A gap by the share of time spent waiting, above a quarter** | 78, 0.99 | 54 and 60, **0.29 and 0.36** |

The second row held moves back on nodes that were not overloaded themselves, which the promises forbid.

The last row carries a third more in its worst second and yet misses the pace. The best second is now the drain's last, when one hot pipe has three cores to itself and saves 166 to 185 MB.
Before, the backlog of moves outlasted that pipe's. The gap was kept, since streams are better off, and the miss stands.

The price is in moves. The bench skips one whose process has another waiting, and of the storm's 115,000 it made 51,000 on half the cores, where it had made 104,000, and 18,000 on a quarter, where it had made 59,000.
A test that moves 600 processes off one starved node ran out of time, so no move is now held back for over 10 s. The figures above are from before that.
With it, one run on a quarter of the cores, on datagrams, made 33,000 moves and had a pace of 0.53.

## Still open

- **Datagrams, which became the default meanwhile, do worse under overload than TCP.** [The performance page](../docs/performance.md#overload) has both. The node's pace is not why: it cut the rate 8 times in one run and never in three.
  Needless repeats to a door that is seconds behind were suspected next. A channel that waited longer after two slow round trips had 0 and 10 stalls against 2 and 17, and sent as many packets, so it was not kept.
  All of a node's channels share one socket, so unlike connections they are not served in turn. That was not tried.
- **One connection through a door was lost** in `rebalance` at four times its rates, on datagrams, though no node was. It was not traced.
- **A storm of probes can feed itself.** With 2,000 nodes opening on 7 cores over TCP, all evidence once went stale at the same moment, and living nodes were given up for 40 s. On a slower machine of 8 cores, on datagrams, about 200 peers were lost.
  The likely cause is that every node then probes hundreds of peers, at the price of a key each, and crowds the witnesses out. A heartbeat thread that itself waits for a core could tell the mesh of congestion, which holds both probes and verdicts back. That was not built.

## The gap between moves is gone again

A node that waited for a core left up to 400 ms between its moves. On any busy machine that held moves back for ten seconds, long after the load had passed, and
`service_is_back_within_five_seconds_of_healing` failed in every run beside the other tests, with recoveries of 5.8 to 11.1 s. With the gap, `storm` on a quarter of its cores had still missed its pace on a
virtual machine. So it was taken out. The overload campaigns at `77055b6` were run with it.
