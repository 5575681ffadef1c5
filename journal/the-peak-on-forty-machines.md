# The peak on forty machines, over datagrams

**The question.** Over TCP, `tessel-peak.toml` on 40 machines lost streams by the ten thousand with no fault. One machine cannot show whether that is cured: it has too few cores for 2,000 nodes,
and its one queue is not like forty links that fill apart. So: does the peak open within 20 s and break no promise on 40 machines of 4 cores, calm, and through one machine's loss of power and another's partition?
That is the size at which it failed, and the load took 37 to 53 cores there besides what the tunnels between the machines took.

**The answer is partly.** No stream was lost without a fault. The opening is too slow, and a few errors were late. [Later runs](#again-with-5a50766a) on other machines were worse.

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

## Again, with `5a50766a`

**The question.** The transport, liveness and moves have all changed since, and the peak still does not fit on 32 cores. Does it now open within 20 s and break no promise on the same 40 machines, calm and through the same faults?
And what is the p99 of the writes that meet a move, in the streams whose rate the round trip allows? The target is 5 ms and three round trips.

**The answer is no.** That commit lost streams in every opening, with no fault. With [the fix](bug-a-crowd-buried-a-slow-machine.md), whose code is that of `ea77a443`, one calm run had no violation.
The opening and the waits miss their targets, and errors were late after the faults.

There were two sets of machines. A loop on all four cores took 2.1 s on the median machine of the first and 3.2 s on its slowest, and 1.8 and 2.5 s on the second. The tunnels took about one core of each during an opening.
Each row is one run, without link-time optimisation. An opening that was losing nodes was mostly stopped after 65 to 90 s.

| set | code | faults | opening, s | violations |
| --- | --- | --- | --: | --- |
| first | `5a50766a` | none | 276 | 134,822, of which 117,332 were errors without a cause |
| first | `5a50766a`, twice more | none | stopped | nodes were lost |
| first, without its two slowest | `5a50766a` | none | stopped | nodes were lost, on a machine with a member of the arbiter |
| first | `1a89d4f1` | none | stopped | nodes were lost |
| first | a part of the fix | none | 57 | 2,572, all but one errors without a cause |
| second | `5a50766a` | none yet | stopped | nodes were lost, on a machine with a member |
| second | **the fix** | none | 43 | 0 |
| second | **the fix** | both | 38 | 2,874, all late errors |

So the earlier pass owed something to its machines. The whole fix has not run on the first, slower set.

| with the fix | calm | both faults |
| --- | --: | --: |
| Writes that failed | 0 of 6,024,922 | 12,577 of 5,965,572, none without a cause |
| Moves completed | all 29,994 | 29,583 of 29,862 |
| Delay of 124,708 errors, p99 and worst, s | | 6.1 and 13.6 |
| Wait of all writes, p50 and p99, ms | 2.2 and 161 | 5.3 and 6,760 |
| Meeting a move, in streams of up to 1 write a round trip, p50 and p99, ms | 6.4 and 26,191 | 165 and 32,742 |
| The same, up to 0.5 | 3.8 and 5,237 | 75 and 10,116 |
| The same, up to 0.1 | 3.2 and 151 | 29 and 6,659 |
| The network's round trip, p50 and p99, ms | 1.9 and 17 | 2.6 and 31 |
| Cores; GiB | 56; 16 | 66; 19 |
| Share of the time for which nodes were overloaded | 12% | 44% |

The calm target is 11 ms by the median round trip, or 56 ms by its p99. No stream was offered over one write a round trip, so the earlier guess does not explain this run's 26 s. Those are again in `build`;
the other groups that nothing holds back had 95 to 534 ms. Even the lightest streams' writes had a p99 of 87 ms, moves or not, probably because nodes lacked CPU. Neither was traced.

Nor were the late errors. The worst came only after the partition of 12 s had healed, which fits the fix's last call of 10 s. That run also left 144 doubts for its lost records.

`tessel-half.toml` with both faults, at `5a50766a` on the first set, opened in 32 s and had no violation. Its worst error took 4.96 s.
