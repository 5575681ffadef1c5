# Rations

A queue, a budget or a throttle bounds a cost, and each can hold some work up for ever. Independent tests found eight that did, all past the sizes that the project's own tests reached. Each ration is now held to four rules.

1. No slow or silent peer, and no user, can fill it. A healthy party's wait never depends on another's speed.
2. What protects saved bytes or ends a freeze goes first.
3. A repeated message waits in it at most once, and a charge is the real cost.
4. An inner patience costs nobody their turn for a delay that is not theirs.

The table has the rations at which work waits. "By reading" means that no test has tried to starve it. Bounds that refuse a call whole, or only forget a hint, are left out.

| ration | in | who waits | how it stands |
| --- | --- | --- | --- |
| Room for huge frames | `transport/room.rs` | Frames of over 144 KiB | Broke 1 and 2; [redesigned](room-for-huge-frames.md). |
| Places for huge frames on a link | `node/link/queue.rs` | The same, at their sender | Broke 2; [mended](bug-slow-peers-filled-the-room-for-huge-frames.md). |
| Copies that are not urgent | `core/budget`, `inbox/exposure.rs` | New mirrors | Broke 1 and 2; [now one for each link](bug-a-dead-bystander-stopped-new-pipes.md). |
| The wait for a third copy | `inbox/third_copy.rs` | Writes to a backlog | Broke 1; [mended](bug-a-bystanders-wrong-mtu-stopped-a-fifo.md). A third standby on a slow link still slows its stream. |
| One seed at a time | `inbox/placement.rs` | A new copy | Broke 1; [mended](bug-a-new-copy-waited-for-a-slow-readers-link.md). |
| A swap's wait for stuck frames | `inbox/keeping.rs` | Every writer | Broke 1; [mended](bug-a-writer-behind-a-wrong-mtu-stopped-a-fifo.md). |
| An inbox's room, and its invitations | `inbox/turns.rs` | Declined writers | Broke 1 and 4; mended for [slow writers](bug-invitations-lapsed-before-slow-writes-came.md), for [silent and non-blocking ones](bug-some-writers-never-got-their-turn.md), and for [withdrawn writes](bug-a-withdrawn-write-kept-its-place.md). |
| Wakes | `inbox/turns.rs` | Readers | Broke 1; [mended](bug-some-writers-never-got-their-turn.md), which brought [an endless loop](bug-a-silent-reader-sent-its-holder-into-a-loop.md) for a while. |
| The recall of a loan | `inbox/lending.rs` | Other sharers | Breaks 1 for other borrowers: [1 s for each further stalled one](bug-stalled-borrowers-hold-a-read-up-in-turn.md#why-the-rest-stays). |
| A mirror's share of its node's budget | `inbox/full_mirrors.rs` | Writes that no reader awaits | Broke 1; [mended](bug-a-full-mirror-stopped-writes-on-an-idle-node.md). |
| `shared-budget` | `core/budget/pool.rs` | Writes to shared streams that no reader awaits | Broke 1 after a failover; [mended for short queues](bug-one-users-copies-stopped-small-shared-writes.md). Several users together can fill it. |
| `quota-streams`, for passed ends | `inbox/appending.rs` | Writes | Stopped all writes; [now only those that pass ends](bug-passed-sockets-stopped-all-of-a-users-streams.md). |
| The crowd's throttle | `inbox/throttle.rs` | Messages for a crowded inbox | Broke 3 and 4; [mended](bug-a-crowd-of-writers-stood-a-fifo-still.md), and now [charges what it counts](crowds.md). |
| The pace of failovers | `inbox/resting.rs` | Idle, pinned streams | Holds, by reading: a place lasts 3 s at most, and calls and exposed streams pass it. |
| Claims that wait for memory | `core/reference` | Reads | Holds, by reading: each account has its own queues. |
| A turn of the loop | `node/link/turn.rs`, `daemon/slice.rs` | Everything | Frames had no bound; [mended](bug-many-duplicates-aborted-a-node.md). Other work is bounded in steps, not in time. |
| The turnstile | `node/daemon/turnstile.rs` | Moves | Broke 1; [mended](bug-slow-moves-held-all-others-up.md), but for the 3 s of one place. |
| Admission, and deferred writes | `node/daemon/admission.rs` | New work on a strained node | Starves nothing, but knows no users. On a node with a quarter of a core, ten clients of one user flooded 400 sockets. Another's small write then took 0.64 s at the median and 1.6 s at most, and two moves up to 5.1 s. Beside one such client that was 0.013, 0.037 and 0.13 s. |
| Calls in progress, and their pace | `node/clients` | A user's programs | Broke 1; mended for [blocked writes](bug-blocked-writes-kept-out-the-write-that-would-free-them.md), [connects](bug-waiting-connects-kept-their-server-from-accepting.md), [launchers](bug-launchers-starved-their-users-other-programs.md) and [arrivals](bug-clients-were-dropped-for-their-users-other-calls.md). A large call still [waits 2 s behind stalled ones](bug-writers-that-paused-in-large-calls-were-dropped.md). |
| The budget of packets, and credit | `transport` | Every channel | Has a part each for near, slow, new and silent peers; see [the budget](one-budget-for-a-node.md). |
| The bucket of probes | `mesh/budget.rs` | Probes | Broke 2; [mended](bug-suspicions-outlasted-a-brief-partition.md). |
| The arbiter's queue | `arbiter/service.rs` | Queries | Broke 3 [after a restart](bug-a-swamped-arbiter-gave-names-away.md), and 2 [under a flood](bug-names-could-crowd-out-verdicts.md); both mended. Breaks 1 for names: a user on ten nodes can have others' openings refused. |
| A station's leads | `core/listener/station.rs` | Connections at other nodes | Broke 1; [mended](bug-a-busy-door-starved-the-others.md). |
| The heartbeat sockets' send buffers | `node/liveness/datagrams.rs` | Heartbeats | Broke 1; [mended](bug-a-dead-rack-could-silence-the-living.md). |
