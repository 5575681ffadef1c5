# The calm peak on real machines

**The question.** One machine of 32 cores cannot carry `tessel-peak.toml`, so its waits there say only that it is short of CPU. And loopback charges nothing for a round trip.
So: with cores to spare and a real network, does any group that keeps up wait over 3 times the network's own p99, and how many round trips do a freeze, a move and a write to `queues` take?
At c7121f03, on 32 machines of 8 cores, the groups waited 5 to 84 times that p99, and those three took 5.6, 12 and 6.7 round trips. A cluster of another size could not be compared with that.

No fault is made. The run through a power cut and a partition waits until [the collapse on one machine](the-collapse-on-one-machine.md) is cured.
