# Why overload starved pipelines and lost streams

Date: 2027-01-05. Commits: `2805bee`; entry in `adbeed2`. Numbers: `driftline bench workloads/NAME.toml --json`.

**Problem.** Three of the overload [campaigns](campaigns-with-the-mesh.md) left some pipelines without progress for tens of seconds, and two lost streams.
They were run again with `driftline bench workloads/NAME.toml --json` under `taskset`, on a shared machine and on virtual machines of 8 cores, without link-time optimisation.
The shared machine was slower than the campaigns' had been, and so showed more. Each stall and loss was traced with `driftline check --dump`.

## What lost streams

| seen | cause | cure |
| --- | --- | --- |
| `tessel-tenth` at four times its rates: 9 errors at a worker's close, over a minute after its client had gone | The client's kernel forgets a closed socket after 60 s, and answers the door's keepalive with a reset. The door took that for a loss. | An outside that has closed, and has acknowledged everything, is a broken pipe. |
| `rebalance` on two cores: 194,857 violations. Of 9,428 moves 8,057 were refused, and of 59,963 connections 7,311 were served. | Renewals waited for a core past their 2 s. Every node dialled the arbiter again, and gave up before it was greeted. In a like run 3,592 dead connections waited there. Nodes left the roster. | The arbiter's threads, and its client's, run ahead of the nodes as heartbeats do. The same run then had 364 violations, all stalls. Without the privilege to raise priorities the storm is still possible. |
| `tessel-tenth` on two cores, once doors were held back (below): 294 refusals and 244 errors, at clients that no door had accepted | The door's backlog in the kernel overflowed, and the clients' TCP gave up after 135 s. | The door keeps that backlog half empty, and holds the connections itself until it has time for them. |

## What starved pipelines

The stalls that were traced nearly all passed through one of the four nodes with a door. Those have many times the work of the others, and the scheduler gives them the same share of a core.
They took on new connections by the clock, twice a second, however far behind they were. So thousands were under way at once, and a write of a pipeline waited 30 to 40 s behind them.

| tried, each on top of the last | `tessel-tenth` on two cores | elsewhere |
| --- | --- | --- |
| A slice of the loop counts work, and not time spent waiting for a core. A quarter as many probes. | | On one core: 1,018 stalls, and a process was frozen for 19.8 s at the median. Heartbeat threads took 36% of the core, and had taken 44 to 53%. |
| New work is taken once for each round of the links, and not by the clock | | `rebalance` on two cores: 532 stalls |
| A strained node defers its programs' writes until its links are served | 866 stalls, where the campaign had had none | |
| Sockets and timers wait for the deferred writes in turn | No stall, but the backlog overflowed | |
| The door accepts and connects whatever would overflow | 860 violations; those shown were stalls | |
| **The door only accepts them, and connects 32 a round** | **No violation.** All 5,979 moves completed, and all 60,620 connections were served. | |

The third row was a wrong guess that the next repaired. Deferring writes keeps the links short, so that a move's steps pass quickly. But a node with short links seemed not to be behind, so its door took everything.
[`admission.rs`](../crates/node/src/daemon/admission.rs) now has the three queues in a row, each feeding the next only as fast as that is served.

**Not tried.** Refusing writes. The lab's processes repeat a refused write after 20 ms, and so would most programs, so a refusal would only add work. One write for each process is a bounded queue already.

[The performance page](../docs/performance.md#overload) has the runs since, and those that still fail.
