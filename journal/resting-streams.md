# Shared streams rest, and fail over in turn

**The problem.** Every tick looked at every copy of every shared stream, each verdict started such a tick, and every FIFO was published each second. So thousands of idle FIFOs cost a good part of a core.
When their node failed they [all failed over at once](bug-a-brief-pause-started-an-endless-failover-storm.md), and a call waited behind all of them.

**What was built.**

- A copy with nothing to do *rests*. One heartbeat serves all that rest with one partner node.
- A verdict steps only its own stream.
- A FIFO is published only while its copies change, and for 15 s after.
- At most 512 idle streams of a node are awake for a failover, a drain or a new question. That also holds after the mesh has lost the partner. One that a call waits for is woken at once.
  A stream gives its place up after 3 s, since with the arbiter away none would ever be done.

Verdicts are not batched, as the arbiter does that already. One verdict for a pair of nodes would choose one winner for streams whose readers are on different sides.

**What went wrong.** A stream at first stayed awake while any of its seats was on a suspected node. After a failover that is nearly always so, until the mesh loses the node, and the first 512 kept their places
for the whole 3 s. A stream now rests once its readers have been warned.

**Measured.** Five real nodes on two cores of a busy machine. One held 10,000 FIFOs with a saved write each, and was stopped. One client then read and wrote 100 of them in turn, and then the rest. No call failed.

| | idle holder, cores | slowest read and write | the 100 | all |
| --- | --: | --: | --: | --: |
| after | 0.02 | 2.3 s | 10.7 s | 18.4 s |
| before | 0.23 | 4.2 s | 4.4 s | 15.7 s |
| after | 0.02 | 1.1 s | 3.3 s | 14.8 s |

These are the only three runs, in their order. The whole failover is no faster, and a client that visits many idle streams pays for each. What each change gains by itself was not measured.

**A wrong guess.** Pacing streams that had saved bytes [lost some of them](shared-streams-on-real-nodes.md) to a second crash after 5 s. Now [only pinned ones are paced](bug-a-new-copy-took-too-long.md#only-exposed-streams-need-the-bound), and the number of the others is bounded. The table above is from before that, and its FIFOs had bytes,
so its gain in the slowest call probably no longer holds.

**Cost.** Where over 512 streams fail over, an idle and pinned one's single copy, or its error, lasts until its turn. The sweep still looks at every stream once a second.

**Tests.** `resting::` counts the streams that ticks visit.
