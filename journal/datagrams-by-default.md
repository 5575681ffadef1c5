# One pace for a node, and half an hour of datagrams by default

Date: 2027-01-05. Commits: after b8e29c7. Numbers: `driftline bench`, on scaled copies of `tessel-peak.toml`, and `cargo xtask sim --from 3000000000`.

## The problem

All three runs of the peak on 44 virtual machines lost streams 4.4 s after every stream was closed at once, and their histories were gone. It came back on one machine, with 300 nodes and 60,000 streams, once loopback was
held to 40,000 packets a second, which is about one and a half times what those nodes send when calm:

```sh
tc qdisc add dev lo root handle 1: tbf rate 2880mbit burst 2m mpu 9000 limit 600k
tc qdisc add dev lo parent 1:1 pfifo limit 4000
```

Counting packets and the mesh's orders each second showed a congestion collapse. Each of 83,000 links has one packet to send, so no link's window can help. The queue overflows, and heartbeats are dropped with
the rest. After 0.3 s the links stall, and probe and dial. After 1.8 s all evidence is old, and each node probes all its peers. Those packets alone keep the queue full, and after 4.4 s living nodes are given up.

## Options

TCP cannot be told to pace hundreds of connections together, short of holding frames back and polling each socket for its acknowledgements. Channels already share what they know, so the cure was built for them.
Each row adds to the one before, and is one run.

| | errors without a cause |
| --- | --: |
| TCP, and channels as they were; the limit also held while the streams opened | 1,856 and 20,412 |
| One rate for a node's channels, cut when a quarter of them repeat packets; congestion counts as lag, which rations probes and stops dials | 89,363 |
| The first repeat after a turn does not queue again, so that the rate hears of losses in time | 84,372 |
| A congested node asks for verdicts a sixteenth as often, and gives nobody up for silence | 8, and no node lost |
| Only a packet that was really lost counts (see the wrong guesses) | 5, and 5,800 idle peers lost |
| For 10 s after a lasting congestion, lost heartbeats mean congestion too. The probes that every node had put off were filling the queue again | 0, and on another seed 7, with 4 peers lost |

The first row is low only because most streams were lost while they opened. The eight were of one shared pipe, whose election met an arbiter that the same queue had slowed.

On 22 virtual machines, with half the peak's nodes at their full rate, a power cut and a partition, the second row already had no error without a cause. Four errors came 22 ms late: the machine that was cut off had 600 peers a node
to ask twice, on a ration for asking 900 once. Second probes now have a ration of their own.

A window of channels in flight, in place of a rate, was not built: a dead peer or a bulk channel would hold its place.

## What else had to change

- **No byte goes under a key that no certificate has endorsed.** A review found that up to 72 KiB did, and that a key which the roster had once shown could borrow the true key's endorsement. A first contact now takes a round trip. An endorsement
  is checked once for each run of a peer, and not for each link.
- **One paused peer made every repeat seconds late,** because its round trip went into the node's estimate. With that capped, and two repeats before the wait doubles, 6 of 30,000 seeds fail where 10 of 16,000 did.

## Wrong guesses

- That a repeat should count even if its packet was only late. The table's rows did so. On a machine short of CPU the peak then had a p99 of 14.7 s, which is what a busy node at the lowest rate would show. A receiver
  now leaves a needless repeat out of its echo, so that the sender can tell.
- That a survey without losses may double the rate. While thousands of channels wait for their turns, their losses have not been heard of yet.
- That slowing the channels would be enough. The mesh's own probes, at their rations, were more than this path carries.

## Why the default went back

Datagrams were made the default on the strength of the above, and of a quarter of the peak: 4.6 ms against 12 at the 99th percentile, and 17 s of opening against 31. Longer runs then went against them.

| | TCP | datagrams |
| --- | --- | --- |
| The whole peak, three runs | One lost a few streams at the close, on older code | All lost streams by the thousand while they opened, at `b397cec` |
| The overload campaigns | No violation | Stalls in three, and a connection lost |
| `overlapping.toml`, ten seeds | All passed | Three had errors up to 0.2 s late |
| Failing seeds in a million | 46 | 202, before the commonest cause was cured |
| A close behind a full queue | Loses streams | Loses few or none |

Three shorter runs of the peak had opened without a violation earlier. Two changes since then are suspected. The pace no longer counts late packets, so nodes that are short of CPU no longer hold their probes back. And the heap was put into
huge pages as it filled, with `MADV_COLLAPSE`, which may stop the heartbeat thread too. That had taken `pipelines.toml` from 1.06 GiB to 0.90, and was taken back.

The heap is the likelier cause. With that change alone taken back, six runs of the peak cut to 3 s had no violation, on a busier host and without link-time optimisation: two over TCP, which opened in 72 and 62 s, and four over datagrams, in 28 to 32 s.
Two of those four counted late packets as lost, which saved nothing and tripled the worst waits. So the first row above may be no fault of the datagrams. The other rows stand, and the whole peak was not run again.

## Still open

- On that path a third of the packets are still dropped while the close lasts, and it takes 11 s, which the checker counts as hangs, since it is not told of the limit.
  Bytes that ride on an acknowledgement are not paced. A node can still lose a peer there, as the last row shows.
- A real loss is reported late during a lasting congestion, and for up to 13 s after it.
- With the limit in force from the nodes' start, before any has evidence, streams were still lost with the second row's code. That was not run again.
- A node that is killed sends no reset, so an election after a crash takes as long as one after a loss of power.

## A stall under loss

At `a9719c7`, `networks::channels_outlast_loss_and_a_lack_of_datagrams` failed in one of three whole runs of the tests, on a machine that was running a second suite too. A move beside a large write, over channels, had not
ended after 120 s. It is not traced, and its nodes' logs were not kept.
