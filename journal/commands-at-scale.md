# Commands on thousands of nodes

## The problem

A reading of the code for what asks every node found that management breaks long before streams do. `balance` kept a tunnel to each node, and a user may have 512. `move --batch`
dialled all its sources at once, and a user may have 64 control connections that the node has yet to hear. `move` and `kill` by id made a TLS handshake with every node. `status` did so twice. A census asked
eight nodes a second, twice over. None of it showed on a local cluster, where every node has a socket and the tester is an administrator.

`scripts/bench-commands` now gives these commands as an ordinary user who sees one node's socket, and checks each answer.

## `balance` and batches

| option | |
| --- | --- |
| Raise the quota | Not built. It only moves the limit, and the memory of moving programs needs the same table. |
| Hang up after every answer | Not built. A small cluster would pay a handshake for each node each second, and a batch would still be unbounded. |
| **At most 256 lines; requests queue, and an idle line makes way** | Chosen. Up to 256 nodes it keeps the same lines as before. |

The bound is in the switchboard, so `balance`, `move --batch` and `run`'s inquiry all have it. New lines are paced as a listing's are: 32 at a time, and one that has been silent for 125 ms gives up its place.
While anything waits for a line, `balance` begins no new questions. `events` is for administrators and needs every line, so it is as it was.

Against a stand-in for the machine's node, 600 nodes are swept with at most 256 lines open, and 1,198 queued requests each get their reply.

The price is paid past 256 nodes, by administrators too: nearly every question is then a handshake, up to 640 a second, also when the cluster is even. At the cost measured below that is about 0.4 of a core on one node.
Sweeping an even cluster more slowly would cure that, and has not been tried.

## Finding a process

| option | |
| --- | --- |
| The birth node is told of every move | Not built. One hop to ask, but each move pays a message and perhaps a new link, for a question that is seldom asked. |
| The arbiter keeps the places | Not built. Every move would go through the one central part. |
| **Each node remembers where a process last went from it** | Chosen. A move pays one entry in a table of 16,384, and no message. |

An id names its birth node. The command asks that, and follows the trail. A node keeps only the last departure, so the loops of a process's path drop out: after n3, n1, n3, n4, n5 a `kill` dials n3, n4, n5, and n5 again to kill.

A hint decides only whom to ask next. The answer is a node's word that it has the process, as it was before. Anything else (no hint, a node asked twice, 250 ms of silence) starts the old survey, and only the survey says
that there is no such process. Only the owner and administrators get hints, since to others a process must look missing.

What still asks every node: a process that has ended; one whose trail passes a node that has restarted, so after a rolling upgrade every process that is older; a sharer's search for a process that has moved;
an id with fewer than eight digits, which must be proved unique; a batch without `from`; and removing a job.

## `status` and `ps`

`status` asked every node for its usage, and then every node for its services. The usage now says whether the node has any, so the second round asks only those, and one more: N dials and a few, in place of 2 N.

Then the cost is the dial. Over 40 runs of `ps` on 50 nodes (a development build on three busy cores) each dial cost the machine's node 0.52 ms in its one thread for tunnels, and 0.125 ms in its loop. So 2,000 could not take less than
a second, however many cores there were. No function had over 9% of the profile; waking other threads had most, and then the curves.

| option | |
| --- | --- |
| Gather through the witnesses' columns | Not built. A node would have to pass on another's word for a user, which tunnels forbid on purpose. |
| Resume TLS sessions | Not built. It is off so that every connection shows a certificate, and it saves only the signatures. |
| The command dials with a pass | Not built. Such a connection finds no way round a cut. |
| **Up to four threads for tunnels** | Chosen. Another starts once each has four tunnels. The quotas are one table that they share. |

The suspicion that copying the roster at each dial mattered was not tested, and the copy is still there.

The first version of that table worked out a user's share for administrators too, and the subtraction overflowed. Its unit test had let the users go first; the tests with real nodes failed at once.

## The census

A fixed two nodes a tick became a 64th of the roster, and two at least. So nothing changes up to 128 nodes, and a round takes 16 s at any larger size. The search that a straggler makes through the roster has the same pace.

| nodes | before, by arithmetic | after, in the simulator | questions |
| --- | --- | --- | --- |
| 400 | 96 s | 28 to 32 s | 798 |
| 2,000 | 496 s | 33 to 37 s | 3,998 |

Asking the next node at each answer would take under a second. It was not built, because a lost rack leaves stragglers on many nodes, and each would open a link to every other at once. Repeating a round only for the nodes that
changed was not built either: it alters the proof, and a join is 15 times less likely to fall into a round now.

The first test at this size saw no census at all. One begins only when the sharer reads.

## On 2,000 daemons

`scripts/bench-commands` ran as an ordinary user on a quiet machine of 32 cores, without LTO, three times in turn. Each cell has the three runs' medians. The changes were timed only together.

| | 016e3fdf | with the changes |
| --- | --- | --- |
| `kill` by id, ms | 470, 480, 466 | 28, 27, 24 |
| `move` by id, ms | 687, 675, 646 | 187, 198, 181 |
| Of that, the move itself | 190, 183, 157 | 158, 169, 153 |
| `status`, ms | 2,145, 2,036, 2,284 | 748, 881, 804 |
| `ps`, ms | 984, 967, 952 | 691, 825, 700 |
| A batch of 1,000 moves | 936 refused each time | all completed, at 1,867, 1,672 and 1,946 a second |
| `balance` for 12 s, of 7 moves that were due | not run; 0; 0 | 7, **2**, 7 |

A move's own 160 ms, against 40 among 50 nodes, was not traced. Nor was the run in which `balance` made two moves.

## Not done

The roster that the arbiter clones for each node at a new generation; the commands for services, which still visit every node; a drain without the arbiter, which opens a link to every node; and `run`'s fetch of the whole roster.
`balance` has made 500 moves a second only on its model: that many moves of busy programs need more cores than one machine has.

## An independent test

It ran as an ordinary user who saw one node, with `ps` as the oracle. On 12 nodes, 50 kills of a stage that moved 20 times a second all found it, and four commands that moved one stage at once got the same kinds of answer as before the change.
A trail through a paused, a drained or a dead node, and a holder that was paused, cost time but no answer. Another user and malformed ids got errors. `status` named a service without workers, as before.
On 36 nodes, five batches of 35 moves all completed: with and without `from`, with four sources paused, with the machine's own node paused, and beside `balance` and `events`. Thirty listings left no descriptor behind.

Nothing was found. Not tried: more than 256 lines on real nodes, 512 tunnels of one user, a restarted node on the trail, and the census.
