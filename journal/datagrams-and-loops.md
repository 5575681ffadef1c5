# Datagrams, and connections within a stage

**The problem.** Of 35 programs that were chosen to probe the limits of a move, 18 were refused. A statsd client was one, and it blocked a drain until its node was restarted. One call of `syslog` pinned a program for good, since the C library keeps that socket.

## UDP

A socket that has a port may get an answer at any time, and nothing shows whether its program wants one. Go and Node.js put every socket into an `epoll`, also one that only sends.

| option | outcome |
| --- | --- |
| Make every client's socket again, since UDP may lose datagrams anyway | Not built. A program that sends once and then waits would hang in silence after a move, where it never does on a quiet network. |
| The same, unless it has ever got a datagram | Not enough: the first answer of a slow server is lost too. It is kept as a guard. |
| Leave the socket with an anchor | Not built. The stand-in would have to catch datagrams to any address. A statsd socket is never closed, so the drain would wait for the anchor in place of the stage. |
| **Make it again on the user's word,** `--one-way-udp` | Chosen. The refusal names the flag. |

The socket gets a new port, because on one machine the original still has the old one while its twin is made. Port 53 is refused even with the flag, or a lookup that a move had cut would wait for its timeout. A resolver that does not `connect`, as musl's, is not noticed.

## Unix datagrams

A socket without a name can get nothing, so it needs no flag. An [earlier design](own-sockets.md) relayed it, and hid the server's restart from `syslog`. Now the target connects a new socket to the server itself.

- The name of a peer is the one that it has bound, which may be relative or may since be another's. So the source checks that the path leads to the peer's file, and the target that its new peer has the same cookie on the same kernel.
- `/dev/log` is the exception. A program that connected after the move would reach the new machine's log too.
- If the server has closed, the target connects to a socket of that name in a private root, and closes it. The next send then fails as the kernel's does. An abstract name cannot be imitated so, and is refused.

## A TCP connection to itself

The factory makes both ends in a network of their own, as it does a stand-in, but with the machine's usual packets and buffers. The end that has called is made the caller again, since it may be stopped in its `connect`. Only that end counts its SYN as an acknowledged byte.
Copying bytes that the receiver has yet to acknowledge takes `TCP_REPAIR`, which in the machine's network takes root.

## The oracle, and wrong guesses

`sockets::sequences` makes 239 seeded steps on several sockets, with 11 moves, once where a twin may be used and once by CRIU. All results, and all that the servers get, must be those of the same program without Driftline. `SEQUENCE_SEED` chooses other seeds.

A socket for datagrams is compared with a new one in every option, and any difference that is not carried refuses the move. That met two surprises. `IP_PROTOCOL` gives a UDP socket's port. And CRIU had restored a Unix socket without a peer with an `SO_PEERCRED`
that the original lacked, so the warden now makes those too. No call shows that a socket is shut down for writing, so the warden sends a byte from a null pointer, which fails with `EPIPE` or else with `EFAULT`.

## An independent test

Each program ran under `--churn 8` on three nodes and checked its own bytes, or was compared with an unmoved run.

- **TCP pairs:** both directions at full speed between threads, between processes, with small buffers, over IPv6 and in Node.js; 300 pairs at once; half-closes, resets, a cork, a low-water mark, urgent bytes, edge-triggered `epoll`, and a writer that closed with bytes unsent.
- **Datagrams:** numbered ones from Python to a slow Unix server (connected, by `sendto`, abstract), and by UDP from Python, Node.js and Java. Each came once and in order. A client that awaited UDP answers, without the flag, moved only between its questions and lost none.

Ten of these cases ran by CRIU too, and ten on nodes that were not root. A stage with all three kinds outlived a drain, a paused target and a killed one. No answer was wrong.
Without root, a Unix client of a server outside its stage is refused, as is a pair with bytes on their way. A socket that is its own peer was refused with an unhelpful reason, and now has a true one. It did not try `/dev/log`, restarts of servers, `serve` or a second machine.

## What was left

A listener on a side port, inotify and System V memory still refuse the move. The first needs an anchor that accepts. The second would miss the events between two watches, and the third needs its segments carried by the warden, as CRIU shares the stage's IPC namespace. None was begun.
