# Trying to break sockets and services

Status: partly fixed

All runs were on real nodes of one busy machine, as an ordinary user, in a debug build.

**The method that found most.** Some forty small programs each ran twice against the same peer: under a shell, and under `run` with a move at a chosen point. Whatever either side saw differently was a suspect.
Random traffic found nothing. The tests that remain are in `sockets::differences`, and [own-sockets.md](own-sockets.md) has the fixes.

| found | now |
| --- | --- |
| A descriptor that had been passed over a Unix connection, and that both sides kept, was parted by a move. An event never came, a `memfd` went stale, a pipe ended cleanly, and an anchor swallowed another holder's bytes. | [The move is refused](unix-servers.md). |
| In a server that forks for each connection, 19 of 20 crashes ended cleanly. | 20 of 20 are resets. |
| Killing an unrelated child during an upload to a Unix server got the uploader killed. | Fixed. |
| A Unix server that answered and closed without reading all got its client killed at the next move. | The move is refused. |
| After a log server's restart, a moved program's first datagram vanished with no error. | The move is refused. |
| A move cut short `recvmsg` with `MSG_WAITALL`, a read under `SO_RCVLOWAT`, and `sendfile` to a socket. | Fixed. |
| A move dropped `O_ASYNC`, `F_SETSIG`, `IP_MINTTL` and other rare options. | Carried, or the move is refused. `SO_COOKIE`, `IP_MTU`, `TCP_WINDOW_CLAMP`, statistics and the sizes that the kernel tunes still change. |
| A machine's Unix server read a clean end when a moved client exited with bytes unread, where the kernel would reset it. | [Fixed](unix-servers.md). |
| It also reads one when the anchor's node is lost. Under `--port`, a server that exits with 1 inside a wrapper script, or a child that dies of `SIGTERM`, closes its connections cleanly. | [The kernel does the same](unix-servers.md#clean-ends-that-the-kernel-gives-too). |

**Still open.**

- After a server has closed, or shut its reading down, a moved program's write can succeed where it would have failed.
- A door without a node [is late or stays down](bug-a-door-stayed-down-with-its-first-nodes.md) once the three nodes on which its service was made are dead.

**What held.**

- 2,067 connections with random sizes, stalls and half-closes, each byte compared, over outbound TCP and Unix, declared paths and `--port`. They met about 500 moves, dry runs of drains, pauses of up to 1.5 s and two restarts of a door's daemon.
- 1,500 connections through four moves, and 400 under the smallest `quota-memory`. At `quota-streams` the move was refused and the program went on.
- A kill or a pause of 8 s of the anchor's node, and a kill of the stage's, under idle, full, half-closed and busy connections. Surviving programs and reading TCP servers had their errors within 4.2 s, but for the servers of a paused anchor, which had them when it woke. A pause of 2 s broke nothing.
- A door's restart with stalled, slow, half-closed and uploading clients lost nothing. The stalled ones made the old daemon take 52 s to stop.
- Three leaders killed in turn, and one paused three times, with scaling in between. No short answer ended cleanly. `remove` and a scaling to 0 reset a download, unless the server chose to exit with 0.
- Bad names, ports and counts, servers that keep failing, three creations of one name at once, and one user's commands on another's service.
- A chain of three FIFOs flowed beside 30 stalled ones that had spent `shared-budget`, and those were then read one by one. 307 FIFOs were opened and read whole under pauses of up to 2 s. Seventeen uses of `--read-fifo` and `--write-fifo` gave the expected output.

**Not tried.** Partitions, real machines, nodes that are not root, an outage of the arbiter, and duplicated readers near `shared-budget`.
