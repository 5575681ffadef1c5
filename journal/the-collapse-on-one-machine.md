# The collapse on one machine, with real processes

**The problem.** On 32 machines the loss of two became a collapse of 143 s. The [rewritten mesh](two-verdicts-in-the-mesh.md) cured that in the simulator, which runs it without cores and with a perfect roster.
Nothing showed it with real daemons, a real arbiter, and streams that are started again.

**The campaign.** [`collapse.toml`](../workloads/faults/collapse.toml) puts each zone behind one link, which the load fills to three quarters and whose queues hold 20 s. One zone is killed for 12 s, and later one is cut off for as long.
The bench now counts how often one node gives another up with no fault between them.

**It does not pass.** It shows the collapse, both at c7121f03 and with the rewritten mesh. With the mesh's later cure for witnesses that cannot keep up, no living node is lost, but errors are late and service takes over a minute to return.

## The runs

Each ran once, on six cores of a machine whose load was 130 to 600, and whose host took up to a third of the time. The old code was a debug build and the new a release one without LTO.
The old bench cannot share a link, so it ran behind the same shaper from outside, with a pause in place of the cut. Its checker did not know of the slow links, so only its errors and its logs count.

| nodes, records, Mbit/s | code | living nodes given up | besides |
| --- | --- | --- | --- |
| 96, the peak's sizes, 15 | c7121f03 | none between untouched zones | 84 errors without a cause; 131 late |
| | f63de307 | 0 | 14 late errors, the latest by 2.7 s |
| **160, 128 bytes, 6** | c7121f03 | **thousands, until the run was ended** | a member of the arbiter was not back after 90 s |
| | f63de307, twice | **thousands, until the run was ended** | a restarted node had not joined after 90 s |
| | with the cure for starved witnesses, before it landed | 0 among untouched nodes; 123 among restarted ones | 924 violations: 829 hangs, 54 late errors, 40 without a cause. Overloaded for 77% of the time |
| | and with a witness that says when its table is partial | 0 | a restarted node had not joined after 90 s |
| | 423a4f59, which is that cure as it landed, without the partial tables | 0 among untouched nodes; 88 among restarted ones | a restarted node had not joined after 90 s |
| 96, 128 bytes, 4 | with the partial tables | 0 | 4,325 late errors, the latest after 66 s; 6 without a cause. Overloaded for 89% of the time |

The first draft was dropped because the old code did not collapse in it. With large records the transports' windows keep the queue under 2 s, and probes are a small part of the bytes. The real machines were short of packets and not of bytes, which small records imitate.
The last row was an attempt to stay within the cores, and did not. The first run of each of the two old trees with 160 nodes ran beside the other, so those were short of CPU too.

## Why the rewritten mesh collapsed

The false losses began with the restart, and not with the deaths. Their cause was always that no node had heard the peer, often over an open link, and each peer had last been heard as the roster began to change.

- The queues were 2 s deep by then. etcd elects within 300 ms, a node leaves a member that is silent for 2 s, and a dial has 3 s. So the arbiter was out for 85 s, and it went out while 40 nodes were leaving and joining.
- Each node kept the roster that it had. One had seen 21 of the 40 departures, one 3 and one none.
- Ages count places in a version of the roster. A witness cannot read gossip in a version that it never had, yet its own clients can read its table, in which those nodes look silent.

That is read from the logs and the code, and not staged in the simulator. The cure for starved witnesses covers most of it, since it too is a slow network with news of few members.

## What is still wrong

- **A shared stream's ending needs a round trip.** In the first draft the holder lost the writer after 4.1 s, and every watch said so. The reads ended 1.5 to 3.6 s later, probably once the standby had agreed across the queue.
- **Recruiting does not wait for a slow answer.** Behind a round trip of several seconds a holder asked for a standby twelve times in 30 s, and its readers were told after 66 s.
- **No node can join** while the queue lasts.
- **Trouble still makes load.** Two captures of 6 s at 423a4f59 show what each zone sent, in Mbit/s, on links of 6 that carry 4.5 in the calm.
  Just after the losses, TCP other than the arbiter's took 1.7 to 1.8. Twenty seconds later, datagrams of full size to the dead zone's addresses took 0.85, and those are probably dials.
- **The dead witnesses' successors are all in one zone,** which then had 6 of the 13, and sent 2.2 Mbit/s of tables and gossip against the others' 1.3. Its queue stood at 2.5 to 9 s.
  Even in the calm the mesh is over half of this network's bytes, which is probably far more than on the real machines.

## Wrong guesses

- That a loss long after a healing must be false. Most were the other side's word that it had given this node up during the cut. Others were of a killed run, which the events name like its successor.
- That one path has one silence at a time. Probes that have waited for a paused machine make many, and the first count of silent machines named its healthy peers too.

## The question for real machines

Here every run with small records was short of CPU as well, so a late error may be the cores' and not the network's. And the mesh is most of this network's traffic, which it is not at the peak.
So: on 32 machines of 8 cores, where c7121f03 collapsed with over half of its cores idle, does `tessel-peak.toml` outlast one machine's loss of power and another's partition with no violation and no living node lost, and is service back within 5 s?
One machine has too few cores for that load, and a smaller cluster could not be compared with the earlier run.

## After the cure for slow machines

With [that cure](a-slow-machine-is-held-down.md), the campaign ran once, on four cores of a machine that ran nothing else. **It still does not pass.**
No living node was given up, before or after the healing, and the run came to its end. But 266 errors were late, the latest after 44 s, 28 had no cause, and service took 48 s to return. So the run through a power cut and a partition on real machines was not made.
