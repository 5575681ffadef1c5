# etcd orders the commands; nodes never talk to it

Date: 2027-01-04. Commits: `f442fa2`, `76c6c24`; entry in `689dd6d`. Numbers: `cargo bench -p driftline-arbiter`. That of the first experiments was not recorded.

**Problem.** Our first experiments gave each of 2,000 clients its own etcd lease and watch. Joining cost etcd 18 to 27 core-seconds and 440 to
650 MiB a member, and each later change to the roster 118 to 140 ms. Each daemon would also have carried a gRPC stack, and the embedded arbiter
would have been a second implementation of names, leases and eras.

**Decision.** The arbiter is one deterministic state machine, the ledger. The embedded kind applies commands as they come. A member writes them
to etcd in batches and applies what it reads back, so etcd has three clients and is only the log. A joiner gets the ledger from its sponsor.
Reads go through the log too: they are rare, and then no member can give a stale answer.

**Measured,** with 2,000 clients in one process, each on its own thread and TLS connection. The machine was busy with other work.

| | a watch for each client (plaintext) | the ledger on etcd | embedded |
| --- | --- | --- | --- |
| Until all see the whole roster | 2.0 to 2.9 s | 1.1 to 1.4 s | 1.7 to 2.0 s |
| The arbiter's CPU for that | 18 to 27 s | 2.8 to 3.6 s | 7.8 to 9.6 s, with the clients' |
| Memory of a member | 440 to 650 MiB | 53 to 67 MiB | |
| Idle, the arbiter | 0.5 to 0.6 cores | 0.27 to 0.37 cores | 0.22 to 0.27 cores, with the clients' |
| Idle, all the clients | 0.1 cores | 0.12 to 0.17 cores | |
| Until all are in a new generation | | 0.7 s | 1.0 s |
| A verdict, one asking: p50, p99 | 1.0, 1.6 ms | 1.0 to 2.0, 2.0 to 3.8 ms | 0.2 to 0.3, 0.4 to 0.7 ms |
| Verdicts a second, 32 asking | | 4,800 to 8,500 | 51,000 to 76,000 |

The first column is from the earlier experiments, on 16 cores.

**A wrong guess.** Renewals were expected to batch by themselves. At 800 a second they mostly do not, and the idle
members used 0.93 cores. Letting a renewal wait up to 100 ms for company gave the figures above.

**Failover.** etcd drops a write that it passed to a dead leader, and then waits six seconds or more. So a member repeats its batch every 80 ms, guarded by the
key's version, elections start after 300 ms, and a client tries another member after 300 ms of silence. For a verdict asked for at the instant of the
fault (two runs of 120): leader killed, median 0.42 to 0.49 s and worst 0.82 s; paused, median 0.37 s and worst 0.70 s.

Failing over leaves copies of a query behind, and a late `Keep` would undo a later `Release`. So a node numbers all that it sends, and the ledger lets
nothing change a name after a later number.
