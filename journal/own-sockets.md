# A program's own sockets

Date: 2027-01-05. Commits: `fabfdec`, `a06217c`; entry in `2c95b56`. Numbers: `scripts/bench-sockets`, and `scripts/real-sockets`.

An unmodified program that had opened a socket could not move. CRIU can carry one end of a TCP connection, but something must be the other end, move with it,
and pass the bytes to a Driftline socket.

## What is the far end

- **A second kernel socket, moved with `TCP_REPAIR`.** An earlier throwaway experiment moved curl, nginx and Redis that way. It needed a packet filter in each stage, a packet
  socket to hold SYNs back for a true `ECONNREFUSED`, and the saving and restoring of our own sockets in each of their states, in step with the core's calls. Not built.
- **A TCP library.** The one that we know for Rust, smoltcp, keeps a socket's state private, and it is the state that must move. Not tried.
- **Our own end, behind a TUN device.** Chosen. The link keeps order and has no delay, so what is left of TCP is one file of about 300 lines. Its state is plain data inside
  the stage's, so a move that is refused has nothing to undo, and a SYN simply waits for the door's answer. A stage costs the node one descriptor, however many connections it has.

The two were not timed against each other. A stage keeps its machine's network unless asked, because a private one changes what works: nothing outside could reach a port
that it listens on. So other stages' moves are as they were.

## What CRIU leaves behind

- **A socket that the program has closed** may still have bytes to send. The node opens its window and takes them all before the dump.
- **One that it has yet to accept** is dialled again on the target, from bytes that the node keeps until the program first speaks. It must not be reset at the source: a reset
  socket stays in the backlog with its request readable, so after a refused move the program would serve that request twice.
- **A reset that the program has not seen** would come back as a clean end. That refuses the move.

## What went wrong

- **The first move hung.** CRIU learns about the kernel by connecting to itself at 127.0.0.1, which in a stage leads to the frozen node. It now does that beforehand, outside.
- **Half-closed sockets stalled for a second after a move,** long enough to get the next one refused. From CRIU's source, it restores their FIN with a packet whose window is cut to
  16 bits, and they then send nothing by themselves. The node now tells every connection its window on arrival, and the stalls ended.
- **A reset was lost when the device's queue was full,** and the server waited for ever. The kernel repeats every packet but that. A long run of packets now makes the node probe
  each connection. Our first threshold was the queue's size, 8,192; a full queue gave 8,188.
- **A blocking `connect` that a move had restarted failed with `EISCONN`,** since the restored socket counts as connected already. The warden now finishes that call.
- **gunicorn would not move.** Its workers keep a deleted file with mode 0, which CRIU could not read as their user. `scripts/install-criu` mends that.

## Unix sockets and FIFOs

A private directory for every declared path would have hidden `/tmp`, or the working directory, and lost what the program wrote there. So only the one file is covered, except where the
program must `bind`. Covering any path that a user names would let them put a FIFO over `/etc/sudoers`; hence the rules in SECURITY.md. A server on the caller's machine is reached by `run`
and not by the node, so that PostgreSQL's peer authentication sees the user.

## Real programs

`scripts/real-sockets`, as an ordinary user, on 12 nodes of one machine for the clients and 4 for the servers. Every answer was right, and wrk saw no error.

| | | moves | nodes killed |
| --- | --- | --: | --: |
| curl | 1,000 MB | 220 | 8 |
| git clone | 400 MiB | 157 | 8 |
| psql over TCP; over a Unix socket | 29,150; 28,600 commands on one connection | 60; 60 | 8; 8 |
| redis-cli over TCP; over a Unix socket | 27,700; 26,100 | 60; 60 | 8; 8 |
| nginx for 60 s with keep-alive; without | 1,626,413; 300,210 requests, the slowest 119; 99 ms | 598; 601 | |
| gunicorn likewise | 83,010; 163,049 requests, the slowest 1,230; 218 ms | 361; 338 | |
| redis-server for 60 s | 682,000 sent and counted | 350 | |

## Speed

`scripts/bench-sockets` on virtual machines of 8 cores. Plain TCP is over loopback, with no encryption and no second copy; a carried byte crosses two nodes and TLS. Each figure is the median of three.

| | plain | carried | ratio |
| --- | --: | --: | --: |
| curl, MB/s, in the run with the door that was kept | 1,682 | 919 | 0.55 |
| redis-benchmark as a stage, 50 clients, commands a second | 80,472 | 25,689 | 0.32 |
| redis-server behind a door, likewise | 75,681 | 25,589 | 0.34 |
| nginx with keep-alive; without, requests a second | 124,347; 35,529 | 23,731; 6,379 | 0.19; 0.18 |
| gunicorn likewise | 1,852; 2,037 | 2,224; 2,132 | 1.20; 1.05 |
| Redis's round trip in µs, as a stage's client; as its server | 87; 88 | 158; 161 | |

The aim was half of the plain throughput. gunicorn meets it, Redis and nginx do not, and curl only when plain TCP is having a slow run: against its best, 919 MB/s is 0.33.

nginx with 1,000 connections was frozen for 298 ms, and for 56 with none: 0.243 ms a connection, where the aim was 0.2. An image has a file for each connection, which now go many to a write,
and the warden opens each process once and not for each socket. After that it was 0.209 ms (0.188 to 0.212), but on three cores of a busy machine, where it had been 0.212 (0.146 to 0.252),
so no gain has been shown. In a profile taken before, CRIU had a third of the processor time, and the daemons and the wardens a quarter each.

Tried with one build and settings in its environment, one after another on the same machine. Plain curl itself ranged from 1,426 to 2,795 MB/s over these runs.

| the door | curl, MB/s |
| --- | --: |
| one write of 128 KiB at a time, as before: first; last | 668; 536 |
| one of 512 KiB | 855 |
| two of 128 KiB, which was kept | 919 |
| two of 256 KiB; of 512 KiB | 635; 823 |

Delaying our acknowledgements of small segments gave nginx nothing (23,237 requests a second against 23,731) and Redis 7 to 11%, and would need a timer. Four accepts at a time gave no more
connections a second (5,209 against 6,379, while plain nginx fell from 35,529 to 25,966). Neither was kept. For small requests each of the two nodes makes the system calls that nginx itself does and runs
the core besides, on one thread, which is probably why a server that does nothing else does not reach half of its plain rate through one door.
