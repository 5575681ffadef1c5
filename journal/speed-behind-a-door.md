# Speed behind a door

nginx behind a door had about 0.3 of its direct rate, where the aim is half. Its p99 at a move a second was over 100 ms, where the aim is 10.

All figures are from builds without LTO, on 10 cores of an AMD EPYC virtual machine whose other cores were overloaded. nginx's direct rate varied from 41,000 to 68,000 a second there, so only runs side by side compare.

## The roofline

Alone, nginx spent 15 µs on a request, at 68,000 a second. Behind a door, two daemons each add a TCP send, a TCP receive, and one write and one read in the core.
From the profile that is an estimated 25 µs in each. If the client, both daemons and the server all work at once, the slowest sets the rate: 40,000, or 0.6 of the direct one.
If they take turns, their sum does, and that is near the 20,000 of the same run.

## The rate: a convoy

The first guess was wasted system calls: for each request the door makes 2.4 reads, and the worker's daemon 3 polls. But those are a few percent of a flat profile, and were left.

The counts showed the cause. The worker's daemon found 31 of the 32 connections ready at each look. Each process took all that waited and passed it on together, so the requests went round as one convoy.
Five clusters took turns of a second, eight each:

| | requests a second: least, median, most |
| --- | --- |
| Before | 15,300, 17,100, 17,900 |
| A door hears 8 sockets in a turn | 15,900, 16,600, 17,300 |
| A node stops reading datagrams once a call waits | 18,100, 19,500, 21,700 |
| Both | 16,000, 22,400, 25,400 |
| Both, with 4 sockets | 15,800, 18,900, 23,300 |

Either limit could starve its kind of work on a node that is behind. So the version that was kept applies them only while the node keeps up, and stops reading at 8 calls, not at one.
In turns with the old loop it gave 20,700, 25,100, 29,100 against 11,100, 14,500, 18,700.
With 64 pipelines of 256-byte writes at full speed on six nodes, three runs of 4 s made 1.05 to 1.14 million writes on 5.5 to 5.6 cores, against 0.91 to 1.15 million on 5.0 to 5.3.

## The wait at a move

No move of nginx went by a twin. Its master has `O_ASYNC` and an owner on a pair of sockets, and shares a page without a file with its workers. A twin now gets both.

- The twin's own process sets the owner, since the kernel sends the signal with the rights of whoever did.
- Shared memory goes whole in the last stop, but for its holes. Write protection is kept for each process, so rounds would have to join what every sharer has written, also one that has ended. That was not built.
  The pages are written through the twin's mapping and not the warden's descriptor, so that they are the program's. That needs one process that may write the whole piece.

The two private networks of a server are now made before the freeze, and the accounts of crashes are no longer begun again in it. These two were not timed by themselves.

`scripts/front-door rates --servers nginx --seconds 5`, twice each by turns. The later build also has other work on the freeze.

| | share of the direct rate | p99 at rest | p99 at a move a second | moves by a twin |
| --- | --- | --- | --- | --- |
| Before | 0.31, 0.35 | 13, 27 ms | 164, 140 ms | 0 of 10 |
| After | 0.44, 0.53 | 14, 22 ms | 47, 35 ms | 10 of 10 |

The rate is about at its aim, and the p99 misses. A traced freeze with 32 connections, which tracing and a busy machine stretched to 55 ms, had no single large cost. 14 ms went on reading and checking the state again, as a server
opens files all the time; 10 on reading the sockets, at some 80 calls each; 13 on making them again; and the rest on the twin and the inventories. Stand-ins could be made during the rounds, and only checked in the freeze. That was not tried.

The p99 is over 10 ms even at rest. A likely cause, not confirmed: nginx closes a connection after 1,000 requests, so all 32 come again together, and a worker accepts one for each round trip to the door.

## Real programs

These ran with the twin's changes, and before the change to the loop. In `scripts/real-sockets` every answer was right and no move was refused. 197 of 240 moves went by a twin.

| by CRIU | why |
| --- | --- |
| `git clone`, 20 of 20 | It has a pack file open that its user may not open again in that way. |
| gunicorn, 20 of 20 | It has a deleted file open. |
| curl, 3 of 20 | Not recorded. |

In `scripts/front-door rebalance` all 500 moves went by a twin, in 13.8 s, and none was refused. By CRIU they had taken 17 to 22 s, with some 300 refusals. None of 12,412 connections failed, and each request was served once.
A request waited 3.7 ms at the median, 2.8 s at the p99 and 6.5 s at most. The busiest daemon had 3.2% of all daemons' processor time.
