# Services that belong to the cluster

## The problem

`serve` was one client process. It held the listener, the doors were tied to its control connections, and each worker died when its socket to it ended. So
the front door lived and died with one machine, and [a long pause of one node replaced every worker](bug-serve-dies-with-its-first-node.md). A service's
definition is also the first data in Driftline that cannot be made again, and nothing had a disk that it trusted.

Services were first built in `eca71a05`, [the tree that was set aside](the-tree-that-was-set-aside.md). Its `journal/services.md` has the measurements of that version.

## Where the definition lives

Compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| In etcd, on disk | The arbiter [never reads a disk](arbiter-disks.md), because an old copy of one gives a second verdict. |
| In the arbiter's memory, and on every node's disk | Every node would hold every user's environment, and could plant a definition for all others to run. |
| In the memory of three nodes | It would not outlive a power cut of the site. |
| **On the disks of the doors' nodes, and of enough others to make three** | Chosen. |

A copy is made by *spawning a process* on its node. So the node judges the user, counts the quota and notes through which nodes the process came, exactly
as for any program, and `kill --from` finds what a stolen node planted. What runs never changes, and travels only so. Streams between controllers
carry just a count of workers and whether the service is removed. Of two such values the greater wins, in whatever order copies meet.

The leader is whoever holds a name at the arbiter. To a leader that is cut off every worker looks lost, so before each batch of workers it takes a free name,
which only a node in the roster can. The price is that no worker is replaced while the arbiter is down.

## What differs from the first version, and why

| there | here | why |
| --- | --- | --- |
| Every controller shared the workers' listener. | Only workers do. A door tries again for 4 s while there is none. | A sharer that never accepts looks busy, so connections at a door that was cut off waited until the cut healed. Resetting only on a node that is wholly alone would still hang on a side with two controllers. |
| Nothing noticed a worker that was cut off together with its door. | A controller with a door makes a test write twice a second. If one is 3 s late *and* the mesh has given a node up meanwhile, the service's connections there are reset. | The two ends lose nothing, but no write can be saved. Lateness alone would reset connections under overload. |
| A leader resigned whenever its node registered anew. | It resigns when its accept fails with `Lost`. | The core now reports a lost name. |
| A worker carried its leader's name as the arbiter knows it. | It carries the service's name, and resolves that as its own user. | Any client can launch a worker, and could so have reached any user's listener. |
| The state directory was trusted as found. | It must be the node's own, with mode 700. | A file there says as whom a program runs. |
| A control request created a service. | A client launches the controller. | A user's control requests are now bounded to 4 KiB, and a launch is judged and charged already. |
| `kill -9` of `serve` left the service running, and stderr could drop bytes. | Without `--detach` the service is tied to control connections of the command. Workers keep their stderr until the command has shown it, and offsets remove repeats. | The released `serve` promises both. |
| A door came back only with its node. | The other nodes of the caller's machine keep trying to bind the port. | The released `serve` reopens it. The kernel picks one winner, so this needs no leader, which may have died too. |

The plan of a worker is kept as MessagePack with the names of its fields. Postcard would not outlive a new field, and JSON spells each byte of an
environment as a number, which would have cut the largest environment to about a quarter.

## Measured

At `dcd15e74`, nginx behind a door reached 0.26, 0.35 and 0.27 of its direct rate, where the aim is half. Its p99 at a move a second was 144 to 211 ms,
where the aim is 10: a connection stays with its worker, and so waited out CRIU's whole freeze. [speed-behind-a-door.md](speed-behind-a-door.md) has the work on both.

The first run showed that an ordinary user's nginx moved only once, since its shared page came back from CRIU as a memfd. That was mended in `bb499eee`.

In the rebalance, CRIU's "Unable to set a pipe size" is likely the kernel's allowance of pipe pages for one user, which 200 nodes on one kernel share. That was not confirmed.

## Open

While the arbiter is down, a door that has had no new connection for 30 s resets new ones, as any door does: its node has forgotten which listener has the name.
A controller cannot keep that fresh by connecting, since a worker would run its program for each try. The core would have to let a process pin a resolved name.
`services::faults::an_unused_door_serves_while_the_arbiter_is_down` is expected to fail.

In one of the three measured runs of nginx, only 4 of 10 moves were made and the rate was about half, with no error and no refusal. That looks like a stall of over 5 s, which `wrk` does not count if it lasts to the end.
It has not been traced: 27 further runs with 1,752 moves, watched for just that, had none. `scripts/front-door` now fails if a server does not answer after `wrk` has ended.

## A test that raced two timers

`one_that_a_stolen_node_planted_is_deleted` failed once, on cores that an audit shared. It crashes every node, and wanted the very first connection afterwards to be served. In 24 runs the door opened after 0.1 to 0.4 s,
and the first answer came after 3.7 to 4.0 s, of which 2.4 s are the new leader's wait for old workers. A door resets a connection after 4 s, as its guide says, so the margin was about 0.3 s.
The test now allows that one reset, if it is not early and no byte precedes it, and wants the right answer within the promised 5 s of the restarts. A second reading rejected a first version, which counted from the connection.
To open the door only once a leader is known was not tried.
