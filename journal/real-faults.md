# Real faults on one machine

Date: 2027-01-04. Commits: `eecf723`, `ade2290`; entry in `13a60b4`. Numbers: `driftline bench` on `handoff-crashes.toml`, `partitions.toml` and smaller forms of them.

The lab must kill, pause and cut off real node processes under load, with no switch in the daemon, and
must often do so inside a move that lasts a millisecond or two. The checker then judges five-second
deadlines, so it needs to know when each fault really began.

All figures are from a 32-core virtual machine on Linux 7.3 that was doing other work too.

## Telling nodes apart

Each node has its own loopback address, and binds every socket to it. Without the bind the kernel
sends from 127.0.0.1, and a filter by address sees nothing to drop. Each cluster claims a whole
`127.B.0.0/16` by binding one UDP socket in it, which the kernel frees however the cluster ends, so
clusters can run side by side on the same port with no lock file to go stale.

etcd 3.4 cannot be told which address to dial from. The first answer was a namespace and a virtual
cable for each member, with the member's address as an alias of its node's in every rule. It was
written and then deleted unused: the arbiter's members tunnel etcd's traffic themselves, from their own
address. A member now simply has its node's address, and shares its faults with no code for that.

## Dropping packets quickly

Packets are dropped as they arrive, in a network namespace that `bench` makes for itself. A drop on
output would fail the sender's system call, and so tell it what a broken cable never does.

| How the cut is applied | median | worst of 50 |
| --- | --- | --- |
| Run `nft add element`, one element | 4.7 ms | 7.9 ms |
| Netlink batch, one victim | 0.11 ms | 0.15 ms |
| Netlink batch, partition of 30 | 0.94 ms | 1.06 ms |
| Netlink batch, partition of 600 | 14.7 ms | 17.7 ms |

The program is too slow to land in a move, so `nft` only installs four rules that never change, and a
cut adds elements to their sets over netlink. A batch takes effect at one instant, however long it took
to send. One set of (from, to) pairs would have been simpler, but a partition of 600 in 2,000 has 1.7
million pairs. So a victim is marked mute and deaf, with an exception for its own side: four elements
a victim. Only a cut between two nodes uses pairs.

## When a fault began

Each fault has a thread of its own, which sleeps until it is due, so a busy harness cannot make it
late and a slow restart holds up nothing else. The history gets two times for it: one at which it surely
was not yet in force, and one at which it surely was. For a kill the second is when the process has been
reaped, and for a pause when `waitid` reports it stopped. The checker takes whichever of the two is
right for each rule. A restart counts as healed once the node is in the roster and its member votes.

## Delay

This kernel has neither netem nor the nftables queue statement. An ingress rule on loopback diverts
packets between nodes into a tap device, and four threads write each one back when it is due. With
`--delay 2ms`, 1,000 datagrams took 2.14 ms at least, 2.34 ms at the median and 2.53 ms at the 99th
percentile. Clients at the doors are not delayed.

## Leaving nothing behind

A signal handler cannot clean up after `kill -9`, and a node that watched a pipe for its parent's death
would not notice while paused. So each child asks the kernel for SIGKILL when its parent dies. That
is tied to the parent *thread*, so one long-lived thread starts them all; a fault's own thread would
take a restarted node with it. A run's directory, which can hold gigabytes of history, is removed by a
shell that waits for the end of a pipe from us.

At first the supervisor made that request for the child, between a fork and the exec. Starting 2,000 nodes then
took 21.7 and 23.1 s, with some 55 other threads wanting the machine's cores. The first guess was that each launch
waited for its child to be scheduled, but 16 launching threads changed nothing (400 nodes: 1.9 s against 1.8 s).
A fork copies the page tables of a supervisor that grows with its arbiter. With `posix_spawn`, and the child making
the request itself, the same start took 9.4 and 13.7 s, in runs alternating with the others.

## What the first runs found

A 12-node form of `handoff-crashes.toml` and a 16-node form of `partitions.toml` cost under a core each, and
hit the three nodes with etcd members far more often than the full ones do. They found two hangs.

**A holder that woke from a pause fed a mirror that was gone.** The mirror had left after the deadline, and
said nothing, trusting that the holder would see the link reset. A pause breaks no link. A write between two
processes on the woken node then waited for ever for its second copy. A mirror that gives up now says so. The
same went for a seed that came after its ticket had expired.

**A move stayed in doubt for ten minutes** in 3 of the first 15 runs with `--delay 2ms`, on a machine that was
badly overloaded. Two of the three members had been killed, so the arbiter began a new generation and refused
the question, and the other side of the move was dead. The survivor cannot run the process, since the dead
node may have won a verdict and run it. Dropping it is safe, but giving up on silence alone would lose
processes to a mere partition. So it gives up when a new node has taken the dead one's address. The process is
lost, which takes the other node's crash and the arbiter's loss of memory within one move. On a
workload made to provoke this, `arbiter-crashes.toml`, 8 of 10 seeds hung before the change and none after. If the
dead node is not restarted, the process still stands frozen for the ten minutes, and the checker calls that a
hang; its peers get their errors in time regardless.

**A starved target was taken for a silent one.** `handoff-crashes.toml` passed on seed 1, and on a later
build, run beside `partitions.toml` and other heavy work, broke promise 20 five times in 13,477 moves. In the three
that were traced, copying 1 MiB of state took 0.5 to 1.4 s, the seal went unanswered for 500 ms, and the source
asked the arbiter and kept the process. No byte was harmed. It now waits a second, which in a real cut comes out of the
references' deadline. [fault-campaigns.md](fault-campaigns.md) has the runs since.
