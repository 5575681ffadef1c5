# Services that belong to the cluster

Date: 2027-01-05. Commits: `abbfee2`; entry in `8dd97d1`. Numbers: `scripts/front-door load`, and `scripts/front-door rebalance --doors 8`.

Commit: "Services belong to the cluster, and a restart of the daemon keeps its doors' connections".

## The problem

`serve` was one client process. It held the listener, the doors were tied to its control connections, and each worker died when its socket to it ended. So
the front door lived and died with one machine. A service's definition is also the first data in Driftline that cannot be made again, and nothing had a disk
that it trusted.

## Where the definition lives

Compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| In etcd, on disk | The arbiter [never reads a disk](arbiter-disks.md), because an old copy of one gives a second verdict. |
| In the arbiter's memory, and on every node's disk | Every node would hold every user's environment. And a node could plant a definition for all others to run, with nothing to say where it came from. |
| In the memory of three nodes | It would not outlive a power cut of the site. |
| **On the disks of the doors' nodes, and of enough others to make three** | Chosen. |

A new copy is made by *spawning a process* on its node. So the node judges the user, counts the quota and notes through which nodes the process came, exactly
as for any program, and `kill --from` finds what a stolen node planted. What runs (the spec) never changes, and travels only so. Streams between controllers
carry just a count of workers and whether the service is removed. Otherwise a stolen node could change the command of a controller that its node trusts on
the kernel's word.

That changing part is ordered so that the greater copy wins, whatever the order in which copies meet. A removal is written to every node, and a leader starts
nothing until a second node has compared its copy. So a node that returns with an old disk meets the removal on whichever node it turns to.

## Never too many

The leader is whoever holds a name at the arbiter. A worker counts from when it is asked for until its socket to the leader ends. Workers outlive a leader, and
a new one waits until none has reported for 2.4 s.

**A wrong guess.** I thought that a leader which is cut off would start nothing, because it would have no follower. The test of that failed at once, with 7
workers where 6 were allowed. The leader lost its peers over 200 ms, two workers' nodes before its followers'. It replaced those two, their placements were
refused, and they started on its own node. Asking the followers first would still let a leader and one follower on the small side of a partition double every
worker. Only the arbiter can tell, so the leader now takes a free name before each batch of workers, which a node outside the roster cannot. The price is that
no worker is replaced while the arbiter is down.

**A second failure** came in the fifth run of the test that kills the leader: 18 workers where 10 were wanted. The wait began only when a leader found itself
without a follower or heard from an unknown worker. One whose first follower had reported before its first look at the workers did not wait at all. The wait now begins with
the election.

A worker's stderr was a pipe to `serve`, whose loss would give the program SIGPIPE. It is now a pipe to the worker's own process, which passes on what it can.

## 500 workers on 200 nodes

`scripts/front-door rebalance --doors 8`, on a quiet machine of 32 cores, built without LTO. The nodes run as root, and the service as `nobody`. 400 connections
stay open and ask five times a second; others come at random, and ask one to three times. After 5 s every worker is told to move at once. Each run had no failed
connection, no wrong or repeated answer, and no gap in any worker's count of requests.

| workers | new connections a second | all 500 moved in | connections | requests | wait p50 / p99 / most |
| --- | --- | --- | --- | --- | --- |
| Python servers (`--rate 1000`) | 1,000 | 18.0, 12.3, 11.6 s | 28,072; 22,724; 22,070 | 92,315; 77,174; 75,856 | 7 / 1,353 / 6,801; 5 / 1,117 / 4,377; 3 / 1,184 / 3,871 ms |
| `cat -n` (`--inetd --rate 100`) | 100 | 4.1, 2.3, 2.5 s | 1,761; 1,635; 1,633 | 26,465; 24,002; 24,605 | 1 / 2,138 / 3,364; 1 / 1,060 / 1,967; 1 / 1,065 / 1,768 ms |

Of the servers' moves, 900 to 1,000 tries a run were refused whole, and asked for again: "CRIU failed: Unable to set a pipe size". The likely cause is the kernel's
allowance of pipe pages for one user, which 200 nodes on one kernel share. That was not confirmed. No try was refused so with 50 workers on 20 nodes.

## A power cut, on real machines

Four virtual machines of two cores, 3 ms apart, and a fifth for `scripts/front-door load` (90 lasting connections, and 100 new ones a second). 16 Python
servers of `nobody`, one move a second, and doors on three machines. One machine had a door, the `serve` command, the leader, a member of the arbiter and two
workers. It was cut off, so that it would fall silent, and its power was then cut.

| | |
| --- | --- |
| Failed at the other two doors | 10 connections, all reset 3.8 s after the cut. Nine had last been answered on that machine, by one of the two workers that never answered again. The tenth began 0.03 s before the cut, and had no answer yet. |
| New connections at those doors | The slowest first answer in the 14 s after the cut took 108 ms. |
| The two workers | were replaced 7.1 s after the cut. |
| The door | served again once its node was started, and all 16 workers answered through it. |

An earlier run, with 8 workers of which none was on that machine, had no failure at the other doors.

## A drain could take a service's last copies

The test that drains three of five nodes failed 5 times in 8 on one busy core. I took it for a status that lagged behind a change of leader, but the disks showed one copy, and once the service was gone.
The leader avoids a node for 15 s after anything has ended there, even a spare controller that it had sent away itself. With only such nodes left, it concluded that no further copy could be had, and let the drain finish.
It now waits for every open node that lacks a copy. The test passed 16 times in 16 under the same load; in 4 of them the drain took some 10 s longer.
