# The peak on forty machines, over datagrams

**The question.** Over TCP, `tessel-peak.toml` on 40 machines lost streams by the ten thousand with no fault. One machine cannot show whether that is cured: it has too few cores for 2,000 nodes,
and its one queue is not like forty links that fill apart. So: does the peak open within 20 s and break no promise on 40 machines of 4 cores, calm, and through one machine's loss of power and another's partition?
That is the size at which it failed, and the load took 37 to 53 cores there besides what the tunnels between the machines took.

**The answer is partly.** No stream was lost without a fault. The opening is too slow, and a few errors were late.

One run each of 60 s, with the code of `1a89d4f1` but for a few commits that landed beside it, and without link-time optimisation. The machines were virtual, joined by tunnels with an MTU of 9,000, and their speed varies.
The faults were 12 s without power for a machine with a member of the arbiter, whose kernel went on answering, and then a partition of 12 s of another.

| | calm | both faults |
| --- | --: | --: |
| Violations | 0 | 22, all late errors |
| Opening, s | 27 | 29 |
| Writes that failed | 0 of 6,011,078 | 11,692 of 5,948,275, none without a cause |
| Moves completed | all 29,992 | 29,566 of 29,869 |
| Delay of 123,373 errors, p99 and worst, s | | 4.3 and 7.3 |
| Wait of all writes, p50 and p99, ms | 2.8 and 354 | 6.7 and 9,013 |
| Wait of writes that met a move, p50 and p99, ms | 11 and 43,973 | 328 and 40,735 |
| Cores; GiB | 52; 18 | 63; 20 |
| Share of the time for which nodes were overloaded | 15% | 48% |
| The network's round trip, p50 and p99, ms | 2.5 and 26 | 2.9 and 36 |

The calm run's 44 s are all in the group `build`. The other groups that nothing holds back had 0.15 to 2.4 s. Its busiest pipelines are probably offered more writes a second than one round trip each allows, but that was not checked.

The late errors were not traced, and the run with faults also left 71 doubts for its lost records. Nine of the ten violations that the report spells out followed the partition.
