# The peak through faults, on 32 machines

**The questions.** Does the whole peak pass through a power cut and a partition with no living node given up and no late error?
When one machine loses 60% of its CPU for 10 s, in the load and again as the streams close, does it get more packets than with its cores, and how soon do its streams flow again?

One machine cannot answer either: its 2,000 nodes share one scheduler and no network, and the peak leaves it no cores for a fault. The harm to a slow machine is a sum over all its peers, so a smaller cluster would shrink what is in doubt.

## Method

`tessel-peak.toml` ran five times, whole, on 32 virtual machines of 8 cores, with the bench on one more. They are joined by tunnels with an MTU of 9,000, which use the machines' own cores. The builds had no LTO or profile. The two clusters cost 99 core-hours.

- **Faults:** one machine lost its power at second 20, and was started again at 40. Another was cut off from second 70 to 82.
- **Theft:** real-time threads took 6 ms of every 10 on each core of one machine, from second 40 to 50, and from 119.5 to 129.5. All streams close at 120.

A sampler on each machine read the kernel's counters once a second, and on five it counted incoming packets by their first byte and size. The hosts were shared and busy, as the last two columns show.

## A power cut and a partition

| code | living nodes given up | errors | late | the latest, s | hangs | withheld from the median machine; the worst, % | the most in a second, % |
| --- | --: | --: | --: | --: | --: | --- | --: |
| 20ddcc4e | **33** | 155,048 | **241** | 8.2, and 1.4 in doubt | 0 | 3; 27 | 61 |
| 0a7d6462 | 0 | 152,253 | **2** | 5.06, and 0.27 in doubt | 0 | 8; 37 | 72 |
| 0a7d6462 | 0 | 152,122 | 0 | 5.24, and 0.16 in doubt | **26** | 9; 38 | 71 |

No run lost, repeated or reordered a saved byte. In the later two, 99.9% of the errors came within 4.26 s.

- **The first run's violations were one node's,** which [took its own probes for starvation](bug-a-cut-off-node-took-its-own-probes-for-starvation.md). That is fixed.
- **The second's were two readers of one queue, late by 10 and 62 ms.** Its writer and its holder were both cut off. The standby took over and gave its own reader the loss after 3.7 s. The other readers' calls were turned away, and they came to it one after another over the next 1.3 s.
  That is when 15% of the pipelines restart, and when those readers have to dial a node that they have never met. Which of the two held them up was not traced. It is open.
- **The third's latest error broke no promise** by the checker, and was not traced. Of its hangs the report shows ten.
  Three were writes of 64 KiB that took up to 6.7 s, all from one machine, whose host then withheld 59 to 71% of it. Seven were placements that stood sealed for 5.2 s in the opening, all from one node of the machine whose host withheld most.
  Those machines had a core or more idle, so the bench did not count their nodes as overloaded. It does not see what a host withholds. The histories were not kept beyond their traces.

## A slow machine

| packets a second into it | 20ddcc4e | 0a7d6462 |
| --- | --- | --- |
| In the load, with its cores | 11,800 to 12,800 | 11,400 to 11,900 |
| From the theft's third second on | 11,600 to 13,200 | 11,800 to 12,500 |
| As the streams close, a machine with its cores, second by second | 44,800; 12,100; 6,400; 4,000; 5,000 | 36,800; 22,600; 3,800; 5,200; 3,000 |
| The slow one | 21,600; 16,900; 19,500; 20,600; 19,800; 21,400; 16,000; 9,100; 12,300 | 21,500; 23,400; 25,000; 26,200; 22,600; 13,700; 8,400; 14,500; 10,500 |

| | 20ddcc4e | 0a7d6462 |
| --- | --: | --: |
| Living nodes given up | 0 | 0 |
| Violations in the load | 0 | 0 |
| Hangs as the streams closed | 307 | 165 |
| The machine was deaf then for, s | 3.8 | 3.3 |
| The hangs that were shown had ended, s after it had its cores back | 2.6 | 2.0 |
| Withheld from the median machine; the worst, % | 4; 33 | 4; 17 |

The first run also had one report of an unreachable node that stood 0.6 s too long. The slow machine's host withheld up to 43 and 45% of it besides.

**In the load the theft makes no storm.** The machine gets 2 to 3% more packets on average, which are small ones of the channels: probably acknowledgements that no longer find a reply to ride on.

**At the close it still does.** A machine takes its closes in about 50,000 packets, within two seconds. The slow one's tunnel passes 20,000 to 25,000 a second, so a queue of over 3 s builds up at once, and everything behind it looks cut off.
In the first run it then got 4,800 probes and 1,800 knocks a second, and 68,000 small packets of channels where a healthy machine got 37,000. The probes are those that a verdict within 5 s needs, from each of 1,937 nodes.

The hangs begin when that queue has gone. The machine's nodes stop counting as overloaded, and then take over 5 s to send their own closes, at under 5,000 a second, with a fifth of the cores idle. By reading, the queue has cut their budgets to less than a packet, and those grow by 1 to 2% for each answer.
That was not changed. The budget's caution is what keeps a full network from collapsing, and no cure had time for those campaigns.

At 5f87f94b, with no theft but a busy host, such runs had 1,910 and 9,615 hangs, and streams stood for 23 and 67 s.

## What was mended in the bench

- **It missed a partition** if any machine got its probes late. Each late probe makes a short silence, and the soonest end of any silence was taken for the partition's. Now each path counts by its longest. Test: `outages::tests::a_partition_is_seen_by_a_machine_whose_probes_come_late`.
- **Its TCP clients gave a living door up after 3 s,** and the checker blamed the door. They now wait until the bench has seen the door's machine lose power. No test stages a slow door; the tests of a power cut cover the new way.
- **A clock's bound was as loose as the worst queue** on the way to the bench, 0.64 s in the first run. That widened every fault by 1.4 s, and would have hidden an error so late. A bound now grows by no more than the clock can have slewed, and was under 7 ms.

A true report about a machine that its host has stalled still counts as having no cause, and such a machine's hangs as hangs. To excuse whatever the probes show would also excuse a tunnel that the nodes themselves have filled.
