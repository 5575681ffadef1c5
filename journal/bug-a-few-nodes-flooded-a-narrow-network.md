# A few nodes flooded a narrow network with a deep queue

Status: partly fixed

**How it showed.** Nine real nodes shared 1,100 packets a second behind a queue of 4,000, which holds 3.6 s. The queue was full within 6 s and stayed so, 53% of all packets were dropped, and the bench gave no report in 100 s.

**Why it had no test.** The simulator's shared queue carried only datagrams, and most of the flood is TCP. No run of 2 to 12 nodes lost anybody, even where they sent twice as many probes and knocks as the network could carry.
Knocks, lifelines and TCP's frames now take their places in that queue too.

**Cause.** Each link's first packets, and all that the mesh does about a stall, are sent by timers, before anything has come back through the queue.
A small cluster had 2,048 packets to send at rest, or two seconds of this network. Every link then stalled, and their trials alone are ten times what it carries.

The runs below offer twice the network's rate for 20 s, with 120 packets a second for each node and a queue of 3.6 s. There are four seeds for each of 2, 3, 5, 9 and 16 nodes, and they were used for tuning.

| each row after the second adds to the one above | runs of 20 that lost a living node |
| --- | --: |
| Before | 16 |
| The rule for ten nodes or more, applied to all. It waits for six late heartbeats, and the verdicts come first | 16 |
| Round trips that grow show a backlog, which cuts the rations and puts verdicts off | 11 |
| Trials and rounds wait while no node answers. Answers that stay slow show a backlog too, and so does a late acknowledgement | 5 |
| An untried window is at most 64 packets. A backlog cuts appeals and repeated heartbeats | 0 |

At half that width, appeals and gossip still kept the queue full. Neither can prove anything there, so both now wait, and a silent peer has 44 s.
The real nodes then kept the queue under 300 packets, dropped none, and saved all 25,490 writes with no violation.

**What went wrong on the way.** To hold rounds back for as long as nobody answers hid the one relay of a node that was cut off, so that ends after 1.8 s. A lossy lifeline's delays passed for a backlog, and made a death behind a policer late, so only answers by UDP show one.

To hold them back after any silence slowed the recovery from plain cuts too, and three of the checks' seeds then had a late error or a long wait: 5961, 1000000808 and 21000000013, which were not traced further.
So the transport now says when a stall follows a burst, and only that holds them back.

**A smaller first window was not kept.** With 8 or 16 packets, where a pair has 128, up to nine nodes lost nobody with 90 packets a second each. But it changes the timing of every small cluster, and two tests then failed.
One of those passes by luck: it wants 20 MB/s on `bulk-long` of one seed, and five seeds give 16.4 to 21.7 for any first window from 8 to 128.

**Fresh seeds,** with all of the above:

| packets a second for each node | runs | that lost a living node |
| --: | --: | --: |
| 120 | 100 | 0 |
| 90 | 20 | 4 |
| 60 | 20 | 13 |

## A death cannot always be reported in 5 s too

Only an answer proves a path, and a queue that holds each packet for 3.6 s gives none in less than 7.2 s. A deadline of 5 s from the last proof would thus lose every living peer.
To count from the last arrival does not help: a dead node's packets go on arriving for as long as the queue is deep, which nothing bounds, and a full queue drops a living one's for seconds.
So no rule can both keep the living and meet the 5 s while such a queue stands, and we keep the living. What can be done is not to let it stand.
After 20 s of overload, 44 of 50 deaths were reported within 5 s, and the latest after 9.5 s.

## Packets that come ever later

Every loss that remained came at a node's first deadline, before it had had any late answer. We had argued that such a node cannot tell a queue from a cut. That was wrong: its peers' packets still come, and each has its sender's stamp.
If they come further apart than they were sent, a queue is filling, which no cut does. The transport now reports each 150 ms of that growth. It shows a backlog only to a node that has had no timely answer from anybody.

These runs have 2, 3, 5, 9 and 16 nodes. The first three columns use the same six seeds, and the last ten fresh ones.

| runs that lost a living node, by packets a second for each node | before, of 30 | only a delay of over 1.2 s counts, of 30 | as it is, of 30 | fresh, of 50 |
| --: | --: | --: | --: | --: |
| 90 | 5 | 1 | 0 | 0 |
| 60 | 22 | 0 | 0 | 0 |
| 40 | 28 | 5 | 1 | 7 |
| 30 | | | | 19 |

To count any packet, late or not, lost nobody with the six seeds. But it would hide every one-way cut from the side that still hears. All this is from the simulator.

**Cost.** A node whose own packets reach nobody reports its losses late for as long as those that it gets keep slowing, and after 44 s at most.

**What is left.** With 40 packets a second each, nine nodes or more can still lose each other at their first deadline. Probably the greetings of all pairs fill the queue before some node has two packets of one channel to compare; that was not traced.

**Tests.** `lab/sim/tests/scenarios/narrow_networks.rs`. `nor_do_they_with_forty_packets_a_second_each` failed before, and the last is expected to fail.
`given_up::` shows on real nodes that every saved byte is still read after living nodes were given up. It stands in for the overload with pauses, and with a network that drops everything.
