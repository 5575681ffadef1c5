# A worker borrows its connections

**Problem.** Under `serve --port` a stage took connections from the cluster's listener before its program had accepted them: eight on their way and seventeen in the backlog. It gave none back.
A review of the front door ran two cases, with no move and no fault. Quick requests waited 7.5 s behind a busy worker while three were idle. And 27 of 300 requests were reset when workers exited with 0 after 50 each.
On one listener of the kernel's neither happens.

## Options

These were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Take one ahead, not 25 | That one still waits for a busy worker, and dies with one that exits. |
| Hear `accept` in the seccomp filter, and take a connection only then | A program that polls calls `accept` only once something waits, so it needs a decoy in its backlog. A decoy that leads to nothing blocks a program that polls a blocking listener, and a slow event loop would find one at every turn. A signal could fail each `accept`, and `io_uring` is not heard. |
| Read from `/proc` whether a thread waits on the listener | An event loop that is always busy never seems to wait. |
| Reset a connection that waits, and offer it elsewhere | The kernel still hands the program that connection, with the request in it. |
| Give a connection back after a time, unasked | When all workers are busy, every connection goes round and round and loses its place in the queue. |
| Pass the stream on to another worker | That makes it a shared stream, with a standby, and the bytes that were read must go along. |
| **Lend it, and let the door recall it when another worker has room** | Chosen. |

## The design

- **The door keeps the connection** until the worker says that its program has accepted it. It sends copies of the first 8 KiB, which it only peeks at. So a request needs no extra round trip, `TCP_DEFER_ACCEPT` works, and nothing has to be sent back.
  The worker's word goes in one write with the program's first bytes, if those come first.
- **A recall needs a taker.** The worker says when a connection has waited for 10 ms, and borrows no more meanwhile. The door then queues for another worker like any new connection, and recalls only once it has one.
  With every worker busy, nothing is recalled and the order of the queue holds.
- **No connection is accepted twice,** since the door offers it again only after the word that the program never had it. If the worker is lost before it says either, the client is reset.
- **The supervisor takes a connection back by accepting it itself.** The kernel gives it to one of the two. The listener may be a blocking one, and its flags are the program's, so a timer's signal ends that call if the program has won.
- **It keeps a copy of each listener.** Otherwise an exit resets the backlog, and from outside that reset is the same as that of a program which has read half a request and acted on it.
  So it must notice the program's last close itself, which costs one `readlink` as long as the same descriptor has the listener. It also makes a listener's `shutdown`, which would reset the backlog whoever has a copy.
- **One thread dials, looks and withdraws.** The first plan left the dialling and the looking to the node. But to an observer the supervisor's own `accept` looks like the program's, and a dial could cross a close.
  Now a move waits for the dials that are under way, and the code that copied a backlog into the image is gone.

**The times that remain are policy, and no answer depends on them.** Nothing announces an `accept`, so the supervisor asks `tcp_diag`, after 0.5 ms and then ever more rarely.
A worker that has had to give a connection back borrows none for 100 ms, or until its program has finished with one. Without that, two busy workers would pass a connection to and fro while a third is idle.
A worker borrows one at a time at first, and twice as many, up to 16, each time that its program has emptied its backlog. That is for event loops which accept many in one slow turn.

## What failed

At first a move gave every waiting connection back to its door. `silent_connections_at_a_second_listener_move_too` then hung: its server serves in the order of arrival, and those that went back had lost their places.
A frozen stage cannot tell the door anything, so the others gained nothing either. The stage now keeps the first bytes too, and dials again whatever was withdrawn and not recalled.

With four workers that each exited with 0 after 100 to 300 requests, moves and scaling, 20 of about 2,300 requests were still reset, all at the end of the run.
The leader took every server that ended within 10 s for a failure, and after nine of them waited longer than a door waits for a worker. One that has accepted a connection and exits with 0 is now replaced at once.

## Results

`sockets::sharing` runs one static C server on one listener of the kernel's and under `--port`: with a blocking `accept`, `poll`, edge-triggered and exclusive `epoll`, `TCP_DEFER_ACCEPT`, and preforked. Each request must be answered, and served once.

| debug builds, on a machine that was busy with other builds | before | after | one listener |
| --- | --: | --: | --: |
| The slowest of 40 quick requests beside a busy worker | 7.5 s | 147 ms | 9 ms |
| Requests lost of 300, while workers exit | 27 | 0 | 0 |

Four of its first five tests fail before the change. With exits, moves and scaling at once, 2,989 requests of up to 300 kB were each served once, and none was lost.

`wrk` kept 32 connections busy for 4 s, before and after in turn, with debug builds on four cores of a machine whose load was 75 to 145. The figures are requests a second in each of five runs, and that noise hides any small change.

| | before | after |
| --- | --- | --- |
| nginx | 7,286; 5,533; 4,660; 6,777; 7,336 | 5,884; 3,572; 6,223; 8,393; 7,206 |
| nginx, a connection for each request | 1,199; 965; 671; 1,019; 910 | 667; 362; 517; 911; 942 |
| gunicorn, two workers | 663; 381; 469; 1,045; 816 | 464; 570; 834; 1,267; 1,082 |

New connections were slower in the first three runs. Each now waits for the supervisor's turn on a core. In the last two, the daemons' processor time for each request was within 6% of what it had been.

## An independent test

Eight clients sent requests of up to 200 kB to three workers on four nodes, for 8 s or more a case. Some were slow, sent in two parts, half closed or reset. Each request's number was logged where it was served.

| servers | events | result |
| --- | --- | --- |
| Python's `socketserver` (plain, threads, exiting after 40), a blocking `accept` with and without threads, Node (also `cluster`), gunicorn, nginx, Go | `--churn 3`; scaling to 1, 4, 2, 1 and 3 (not `socketserver`'s threads) | None was lost or served twice. The slowest took 1.6 s. |
| asyncio, gunicorn with threads, nginx behind PROXY headers | `--churn 3` | The same. |
| gunicorn, Node | A worker's node drained, or paused for 3 s | The same, within 3.7 s. |
| `socketserver`, nginx, Go | The door's node restarted, and then a worker's | The same, within 4 s. |
| gunicorn, Node | A worker's node or the door's killed | None was served twice or left hanging. Up to 8 were reset. |
| `socketserver`, killing itself after 150 | `--churn 3` | 10 of 1,520 were reset, all of them already served. |

**It found a hang.** A textbook `select` loop has a blocking listener. It is told of a connection, spends 50 ms on a client's request, and then calls `accept`, after the recall. Of 14 clients, 4 got no answer in 8 s, in each of three runs. Before lending, none hung.
The manual had asked for a non-blocking listener, but such a server had worked.

| option, by reasoning | why not |
| --- | --- |
| Recall nothing from a blocking listener, unless the program has been seen to wait in `accept` | `socketserver` polls first, so its requests would wait behind a busy worker again. |
| Fail the `accept` | Few such servers survive that. |
| Leave an empty connection at every recall | Every blocking server would see them, though only one that has polled needs them. |
| **Give an empty connection to a process that waits in `accept` after a recall, while it has clients** | Chosen. A loop over many clients already handles an end. |

A server with a thread for each client also waits in `accept` while it has clients. But it does so before any recall too, which the supervisor notes. None of six runs of blocking servers saw an empty connection.
The `select` loop then hung in none of six runs, three of them under `--churn 5`. The first version closed with `SO_LINGER` at zero, and the reset crashed that loop.
A process that has no client gets nothing, so its timers can wait for the next connection.

`a_worker_that_has_served_and_exits_with_0_is_replaced_at_once` failed once, under a load of about 200, while nodes of two other clusters took 10 s to start. Its message was not kept.
A door waits only 4 s for a worker, which would explain it. It did not recur in 24 runs, or in 639 such replacements.

## What is left

Stages that listen at one declared Unix path still take connections ahead. Their callers may be programs on the client libraries, which keep no copy of what they have sent.
`sockets::unix::a_connection_at_a_declared_path_goes_from_a_busy_server_to_a_free_one` is expected to fail.
