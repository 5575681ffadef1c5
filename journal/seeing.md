# Seeing a whole cluster from one machine

Date: 2027-01-04. Commits: `ded84a6`; entry in `b41d61b`. Numbers: `cargo bench -p driftline --bench listings -- 2000 400000`.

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

`cargo bench -p driftline --bench listings -- 2000 400000`, once: idle nodes, all seen through n0, on 24 cores that other work kept at a load average of
100 to 180. The last two columns are the wait of a small request to n0, sent every millisecond.

| | took | p99 | worst |
| --- | --- | --- | --- |
| no listing | | 3.0 ms | 5.9 ms |
| `status` | 5.2 s | 19 ms | 58 ms |
| `top`, one look | 4.6 s | 4.1 ms | 10 ms |
| `nodes` | 6.1 s | 4.7 ms | 26 ms |
| `ps --node n1` | 0.03 s | 1.8 ms | 1.8 ms |
| `ps`, 402,000 rows | 9.5 s | 4.4 ms | 48 ms |
| `streams --node n1` | 0.06 s | 2.0 ms | 2.0 ms |
| `streams --blocked`, which fetches all | 7.2 s | 2.9 ms | 6.7 ms |
| `streams`, 400,000 rows | 7.8 s | 4.2 ms | 40 ms |
| `streams --json`, 11 million lines | 11.4 s | 3.8 ms | 27 ms |
| `status`, with 100 nodes paused and 100 killed | 4.6 s | 10 ms | 125 ms |
| `streams --blocked`, the same | 7.3 s | 5.8 ms | 48 ms |

All the daemons shared those cores, and how much of the waits is the scheduler's was not found out. Every look dials every node afresh, so at this size
`top` shows a new picture only every 9 s or so. Keeping its tunnels open would cure that, and has not been tried.

## What went wrong

- An earlier run, of 1,000 nodes, took 16.3 s for the table of streams and 7.3 s for the same as JSON. The rest was `comfy-table`, and tables are now
  laid out by hand.
- The first try at 2,000 nodes spent its four minutes opening the streams: each pipeline was placed on 200 nodes from one, which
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
