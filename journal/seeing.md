# Seeing a whole cluster from one machine

## The problem

`nodes`, `ps` and `streams` listed the sockets in a directory. On a local cluster that is everything, so no test noticed that on real machines it is
one node: an operator saw only the machine under their hands, and `move` could not find a process elsewhere. Each node also answered with all that it
had in one message, made in one turn of its loop.

## How a command reaches another machine

None but the last was built, so the others have no numbers.

| option | why not |
| --- | --- |
| The command dials each node, with an operator's certificate, as `etcdctl` does | 600 users would each need a certificate, or could not list their own processes. The node learns a user from the kernel, and that should stay the only way. |
| Nodes report to the arbiter, which answers | 400,000 streams through the one central part, and blind just when the arbiter is lost. |
| Requests travel as frames on links | One listing leaves a node with 2,000 links and sessions, and its answers queue beside writes. |
| **A tunnel**: the local node dials the other's usual port, names the user, and splices the two sockets | Chosen. |

Behind a tunnel the command is an ordinary control client, so `move`, `drain`, `spawn` and the balancer's interface worked across machines with no code
of their own, and the far node judges the user by its own settings. The price is trust: a node vouches for its users, so any node's key can administer
every node. Tunnels have a thread, started for the first, because the dialler makes a TLS handshake for every node of the cluster.

## Not stalling, and not waiting for the dead

A page ends after 0.3 ms, not after a number of rows: a process's row reads `/proc`, and a shared stream's has hundreds of ends. The command asks 32 nodes at
a time, and one that has taken 125 ms gives up its place. With a fixed pool, 100 silent nodes would cost four timeouts in a row; this way they cost one.

`cargo bench -p driftline --bench listings -- 1000 400000`: idle nodes, all seen through n0, on 24 cores that other work kept at a load average of 120 to
180. The last two columns are the wait of a small request to n0, sent every millisecond.

| | took | p99 | worst |
| --- | --- | --- | --- |
| no listing | | 2.5 ms | 6.5 ms |
| `status` | 7.4 s | 14 ms | 44 ms |
| `top`, one look | 6.8 s | 9.4 ms | 33 ms |
| `nodes` | 3.7 s | 5.0 ms | 12 ms |
| `ps --node n1` | 0.03 s | 2.2 ms | 2.2 ms |
| `streams --node n1` | 0.11 s | 6.2 ms | 6.2 ms |
| `streams --blocked`, which fetches all | 6.9 s | 6.6 ms | 33 ms |
| `streams --json`, 11 million lines | 7.3 s | 3.9 ms | 16 ms |
| `streams`, 400,000 rows | 16.3 s | 4.3 ms | 18 ms |
| `ps`, 402,000 rows | 16.2 s | 5.3 ms | 19 ms |
| `status`, with 50 nodes paused and 50 killed | 4.3 s | 13 ms | 50 ms |
| `streams --blocked`, the same | 8.7 s | 4.9 ms | 32 ms |

The two tables spent nine seconds more than the JSON, in `comfy-table`; they have since been laid out by hand. All 1,000 daemons shared those cores, so
the times say more about the machine than about a real cluster, where each node makes its half of a handshake on its own CPU.

## What went wrong

- **2,000 nodes were not measured.** The first try spent its four minutes opening the streams: each pipeline was placed on 200 nodes from one, which
  is 400,000 handshakes. Pipelines now go round four neighbours, which flatters `streams --node`. At the second try the load average was 325, and the
  nodes' leases ran out before all had joined.
- With 80,000 streams on two nodes, the worst wait was 0.34 s with no listing at all, and 0.19 to 0.44 s during the long ones, at a load average of 370.
  Whether that is the scheduler or a node's own census was not found out.
- A paused node's kernel accepts the connection, so a dial that is given up looks at how far it got: that tells `silent` from `down`.

## Load and metrics

Bytes are counted as a process calls, into two-second windows whose number changes with the loop's chores, so counting reads no clock and one query gives
a rate. CPU and memory come from `/proc` only when someone asks. One write in 16 is timed.

The HTTP server is a control client of its own node, in the binary's crate. A daemon with no `metrics` address has no thread, socket or registry for it,
and an answer from `/livez` proves that the loop turns. The text format is written by hand, since the numbers already exist and a registry would hold
them a second time; `promtool` checks it in the tests.
