# A program's own sockets

An unmodified program with a connection open could not move: curl, git, psql, redis-cli and sccache all stayed, and nginx could not stand behind a door.
Connections had to move with no flag, and nothing that worked under `run` was to break: UDP, a stage that listens on a port, servers on `localhost`, abstract sockets, nodes that are not root.

## Where the connection is made

- **In a private network for each stage, and again by a door.** [The tree that was set aside](the-tree-that-was-set-aside.md) (`eca71a05`) did that, with a TUN device and a TCP of its own. It works, but only behind a flag:
  nothing outside reaches a port in that network, abstract sockets and `::1` are the stage's alone, it needs `/dev/net/tun`, and every connection pays whether or not it ever moves (curl had 0.4 to 0.6 of
  plain loopback's rate, and Redis 0.3). Porting it was the plan, and was dropped on reading it for those reasons.
- **By the program, on its machine's network, and taken over only at a move.** Chosen. Until a stage moves, its sockets are exactly what they were. The program dials with its own rights and looks up its own names,
  so there is no door to guard, and PostgreSQL's peer authentication sees the user.

The price is that a connection depends on the machine where it was made, and not on that of `run`, and that a later connection to `localhost` reaches the machine where the stage is by then.
The second was already so for a stage that moved between two connections.

## What the program has after a move

A socket belongs to the network in which it was made, whoever holds it. So the target makes an empty network in which every address is local, connects two sockets there with the old addresses, and gives the
program one of them. The program itself stays in its machine's network. That needs no packet filter, no device and no TCP of ours, and CRIU only has to leave those descriptors alone, which takes a patch of five lines.
All the saving and making is in `warden/sockets`, and knows nothing else of CRIU. Pairs without names are still CRIU's.

- **Unread bytes** were first to be taken back into the node. But a program that has been told by `poll` that it can read must find them at once, and they would have been outside the quota. They are copied into the image instead,
  and stay where they are in case the move is called off. `TCP_REPAIR` is used only to look at a send queue.
- **A blocking `connect` that a move restarts** failed with `EISCONN` in the other tree, whose warden had to finish the call. Here the stand-in's own `connect` is never finished, so the kernel answers the restarted one with success.
- **A frozen process can make no streams,** and the sockets are known only once the program is held. A name for the anchor would have needed the arbiter, and could have failed after the move was sure. A child placed back on the source
  is refused by a node that drains. So the first such move is postponed: the stage thaws with its program still held, makes its streams and its anchor, and the host begins the same move again.
- **The real sockets are a user's,** who can make any call on them wait. So an anchor has a thread, as a stage's pipes have. It sends with the user's ids, or a server with `SO_PASSCRED` would have seen root.

## Servers

Many workers need one port on one machine, and their other sockets need that machine's network. So only the listening socket is private, and the warden swaps it in when the program binds. The preloaded library would have missed Go and static
programs, so a seccomp filter reports `bind` and `listen`. An unprivileged CRIU cannot carry a filter, but need not: it is told to overlook ours, and the restored program inherits a new one.
The same filter gives declared Unix paths their sockets, so that root mounts nothing over them.

- **A backlog cannot be looked into.** The warden accepts what waits, copies it and dials it again, on the source as on the target. With `TCP_DEFER_ACCEPT` a connection can be in no backlog at all, which refused a test's move until those were looked for too.
- **The kernel closes a crashed program's sockets cleanly.** So each end waits for the warden's word, which also looks at the exit status of every process. A first version then left the connection of a crashed child open for ever, as nothing closed its other direction.
  Following each process by a pidfd missed 19 of 20 crashes in a server that forks for each connection, as the child was reaped before it was seen. Process accounting is kept for each pid namespace, and is written before a process closes its files, so the warden reads that.
  At first every connection with a backlog was taken for the crashed process's, and a program that killed an unrelated child lost its upload. Now only those that no living process has are.
- **A Unix socket has no reset** unless its peer is closed with bytes unread. Always leaving one byte unread would keep a program with a small buffer from ever becoming writable. So the warden sends that byte from the program's own end, once the peer is lost.

## What else kept real programs from moving

- nginx moved once as an ordinary user: [its shared memory came back as a `memfd`](bug-move-changed-counters-and-sockets.md).
- `git clone` never moved, since CRIU keeps one path for a file that is run under two hard links. `scripts/install-criu` mends that, and has the other tree's repairs for git's read-only objects and gunicorn's unreadable files.
- Redis passes `bind` an address with rubbish after its path, on which the library that parsed it panicked.

## What it costs

Release builds without LTO, three nodes on one idle machine of 32 cores, and four runs of each commit in turn. Each figure is the range over those runs.

| | before (`a7eece15`) | after |
| --- | --: | --: |
| `run true`, the mean of 100, in ms | 25.7 to 27.8 | 24.0 to 29.0 |
| `sleep` is frozen for, at the median, in ms | 62 to 65 | 58 to 70 |
| Python with 0, 100 and 1,000 idle connections, likewise | | 96 to 101; 167 to 191; 522 to 593 |
| A round trip to a Python server, in µs: unmoved; carried | | 111 to 116; 271 to 335 |
| A download from it, in MB/s: unmoved; carried | | 1,813 to 2,142; 267 to 374 |

So a stage without sockets pays nothing that shows, and a connection adds about 0.5 ms to a freeze, where the other tree's added 0.24 to 0.33. A carried download has a sixth of loopback's rate, where the other tree's had about half.
None of this has been tuned: each direction has one write in flight, and each chunk crosses the anchor's thread.

`scripts/real-sockets` took curl, `git clone`, psql and redis-cli over TCP and Unix sockets, and sccache through 20 moves each, while two nodes that each had passed through were killed. Redis and its client as two stages, and nginx,
gunicorn 20 and `http.server` under wrk, had 20 moves each too. Every answer was right, and no move was refused. Nothing has crossed real machines.

## What was left

- **UDP.** A new socket on the target would lose the answers that are on their way, and change the sender's address. A stand-in would have to catch datagrams to any address, and nothing shows when it is closed. Either changes what works, so an open UDP socket still refuses the move.
- **Descriptors** cannot be passed over a connection that has been carried. Nothing shows beforehand that a program will try. The call fails, or the connection is reset. [One that was passed earlier refuses the move](unix-servers.md).
- **Unix datagrams** were carried at first. But after the server had restarted, the first one was accepted and dropped, where the kernel fails the call and `syslog` sends it again. They refuse the move.
- **Some failures are still clean ends,** as they are without Driftline: of a child that exits with a failure or dies of `SIGTERM`, and on a node that is not root, of one that lives for only a moment. Nothing tells whose a closed socket was, so counting every failed child would reset the connections of most healthy servers.
- **A machine's Unix server reads a clean end** when its client or the anchor is lost, since only unread bytes of its own could reset it.

[Datagrams, and connections within a stage,](datagrams-and-loops.md) came later.
