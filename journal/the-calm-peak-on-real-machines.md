# The calm peak on real machines

**The question.** One machine of 32 cores cannot carry `tessel-peak.toml`, so its waits there say only that it is short of CPU. And loopback charges nothing for a round trip.
So: with cores to spare and a real network, does any group that keeps up wait over 3 times the network's own p99, and how many round trips do a freeze, a move and a write to `queues` take?
At c7121f03, on 32 machines of 8 cores, the groups waited 5 to 84 times that p99, and those three took 5.6, 12 and 6.7 round trips. A cluster of another size could not be compared with that.

No fault is made. The run through a power cut and a partition waits until [the collapse on one machine](the-collapse-on-one-machine.md) is cured.

**Both runs broke promises with no fault made, so none of their figures counts.** In each, a machine went deaf by itself for most of a minute or more, and living nodes were given up.

## The runs

205ad060, without LTO or a profile, on 32 virtual machines of 8 cores that were joined by tunnels with an MTU of 9,000. The tunnels use the machines' own cores, and the hosts differ.
That commit lacks the pacing of releases, and the mesh's mend for a peer that a full queue hides. The second run followed on the same machines, to get one whose measured time was calm.

| | c7121f03, earlier, on other machines | first run | second run |
| --- | --- | --- | --- |
| Measured for, s | 60 | 120 | 60 |
| Opening, s | 21 | 55 | 66 |
| Machines that went deaf | not counted | one for 44 s of the opening; one from 75 s on, for 136 s; one for 11 s | one for 49 s of the opening |
| Violations | 0 | 127,101 | 17,976 |
| Times that a living node was given up | | 47,561 | 2,307 |
| Failed writes in the measured time | 0 | 60,584 of 11.8 million | 0 of 6.0 million |
| The network's round trip, p50 / p99 in ms | 5.6 / 55 | 3.1 / 13,201 | 2.6 / 11.5 |
| Cores; GiB | 54 | 53; 20 | 45; 18 |

The violations are errors without a cause, hangs, late errors and backlogs. The checker does not excuse a machine's own deafness. It reported no lost, repeated or misrouted byte.

The second run's measured time was calm, and every move in it completed:

| | ms | in the network's terms | c7121f03 | target |
| --- | --: | --: | --: | --: |
| A freeze, median | 6.0 | 2.3 round trips | 5.6 | |
| A move from due to running, median | 20 | 7.6 | 12 | |
| A write to `queues`, median | 8.8 | 3.3 | 6.7 | |
| The p99 of writes that meet a move: `short` | 12 | 1.0 times its p99 | | 3 |
| `services` | 20 | 1.7 | 14 | 3 |
| `analysis`, `logs` | 29, 30 | 2.5, 2.6 | 5 for `logs` | 3 |
| `front-door` | 41 | **3.6** | | 3 |
| `queues` | 59 | **5.1** | 84 | 3 |
| `build`, whose busiest pipelines fall behind | 8,069 | | | |

## A slow machine is held down

These are the kernel's counters, every second.

- The opening sends each machine up to 32,000 datagrams a second, and takes 7 of its 8 cores.
- In the second run the deaf machine's host withheld 3 to 5 of its cores as that began. In the first run it withheld 2 to 3, for only 8 s.
- The first machine of the second run was through the opening in 12 s, and then got about 3,500 datagrams a second. The deaf one got 10,000 to 21,000 for 45 s. The first run's got up to 24,500, for half a minute after its host had given its cores back.
- Over both runs, the second's deaf machine counted 99,389 failed attempts at TCP connections and 422,046 repeated segments, against 3,307 and 76,724 on a sound one.

So a short lack of CPU seems to start a load that keeps itself up: 1,940 nodes each ask again of the 63 that are slow. Each keeps to its own allowance, and nothing bounds their sum.
That is an inference. No packets were captured, so it is not known which of probes, handshakes and TCP's lifelines matter. [The collapse on one machine](the-collapse-on-one-machine.md) shows the same growth in trouble.
Whether c7121f03 would have outlasted these hosts is not known either, since it did not run on them.
