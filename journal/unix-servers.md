# Stages and their machine's Unix servers

Status: partly fixed

[Comparing programs under a shell and under `run`](trying-to-break-sockets-and-services.md) left three differences. A client could pass no descriptor after a move, where 0.1.0 had refused that move and the program had worked.
A server read a clean end in place of a reset. And a move parted a file from the server that had been given it, once their connection had closed. The tests are `sockets::passing` and `sockets::differences`.

## Passing a descriptor after a move

This still fails, with `EPERM` or a reset. Nothing shows beforehand that a program will try.

- **Carrying the descriptors too.** A pipe could be relayed, but a `memfd` or a file's offset cannot be shared by two machines. Not built.
- **Moving the stage back when a descriptor is sent.** That move can be refused, and the file may be one that only the new machine has. Not built.
- **Refusing the move unless the server is known not to mind,** by its socket's name or a flag. It was built and passed its tests, in the commit "Refuse a move that would part a stage from a Unix server's files or resets".
  It was taken out, since the client of any other server then needed a flag to move.

## A reset for unread bytes

The kernel resets a Unix socket whose peer is closed with bytes unread. So the anchor only peeks at the last byte, until the stage's node says that the program has read all. `SIOCOUTQ` on the far end tells it that.

A kept byte keeps its whole buffer charged to the server, and a receipt waits behind an upload. So a server with a small send buffer refuses the move. If it shrinks that later, or one message takes a quarter of it,
the server can be left without room to write while it reads nothing. At first the anchor then took the byte, and a server that wrote no more missed its reset, in silence.
Now the byte stays, and both sides are reset once that has lasted 4.5 s. That error is needless: a second stream for receipts would avoid it, and has not been built.
[It has been built since](bug-a-relay-misjudges-resets-after-a-shutdown.md), and a small buffer no longer refuses the move.
Each receipt is a write to the stream. What that adds to a round trip has not been measured.

## Files that were passed earlier

The kernel does not say how many hold an open file, so the warden looks through the machine's processes. It did that only while a connection was open, and only for pipes, sockets and `eventfd`s.
It now covers the standard streams, `memfd`s, files with an offset and timers. Timers all have one inode, so it flips `O_APPEND` on the program's, and sees whether the other follows.
A descriptor in a queue shows only as a count, so any in a server's socket refuses the move.

- **Looking at every move.** Built first. On a machine with 102,000 open files, `find` took 1 s to list them, and tests of 20 moves took over a minute. It also misses what a node cannot see.
- **Hearing of `sendmsg` and `recvmsg`** would make each wait for the warden, as a filter cannot see whether a message has descriptors. The preloaded library would miss static programs.
- **Hearing of the making of Unix sockets, and looking only after that.** Chosen. A node that cannot find the server refuses. The price is that a signal can interrupt those calls.
  CRIU cannot restore a sandbox beneath our filter, so root's programs that have one take ours along disarmed, and are searched for at every later move.

A warden that is not root was expected to see its own user's servers. It sees none, as it is in a user namespace of its own, so there every client of a Unix server stays. The node could look in its place.

The search still misses a descriptor that outsiders pass on among themselves while it runs, or keep only in an `io_uring`. Only a count of holders would show those, or a refusal of every client.

## Clean ends that the kernel gives too

**A Unix server whose anchor's node is lost** reads a clean end in mid-upload. A reset takes unread bytes, and only the server can send those.

- Leaving the server's last byte unread does nothing for an upload, in which the server has sent none.
- Root could take the server's descriptor and send a byte from it. That is an act on a stranger's process, and no other user could do it.
- A process that outlives the node could keep the socket open, and the server would wait for ever.
- Refusing the move changes nothing: the client then dies with that node, and the server reads the same clean end.

`a_server_reads_the_same_at_its_nodes_death_whether_or_not_its_client_has_moved` shows the last. The client is told in both cases, by a reset or by `run`'s status.

**Under `serve --port`,** a child that failed closed its connections cleanly too. [That is now a reset](bug-a-failed-child-ended-its-connection-cleanly.md).
