# A bench on real machines: one clock, lost records, and faults that others make

Date: 2027-01-04. Commits: `c3d9a76`; entry in `c9e39bf`. Numbers: `driftline bench --machines`; the other flags were not recorded.

**Problem.** The checker's rules compare times, so a history needs one clock. Its records lived in a memory-mapped file, which a loss
of power takes. And its faults were the harness's own, so it knew their times exactly. On real machines none of that holds.
[`docs/machines.md`](../docs/machines.md) describes the result.

## One clock

| option | why not |
| --- | --- |
| Trust NTP | It is good to a millisecond at best, and says nothing of its error in this run. |
| Record each machine's own time, and correct it afterwards | Sources carry their arrival times with them as they move, so they need the common time while they run. The machines here drifted by up to 31 ppm, which is 4 ms in the peak's two minutes. |
| Widen every call by the error | It would reorder one process's own calls, whose order needs no clock. |
| Carry a logical clock in the daemon's frames | The bench would no longer measure the daemon that ships. |
| **Correct the clock as it is read, and measure how good it is** | Chosen. |

These were compared by reasoning; only the last was built. It proved not to be enough alone: see the end.

**When the rules of order need no slack.** Take "a write that returned before another began comes first". For a false alarm, B must
come first at the inbox, yet seem to begin after A returned. But then B's call led, by messages, to A's return. So the checker errs only if
some message seems to arrive before it left. Any offsets under which none does describe a run that could really have happened, whether or not they are
the true ones. The probes between all pairs of machines test just that, on a shorter path than the daemon's, and `least_transit` is the margin. Deadlines are different:
they run from a fault, whose time is widened by the error.

The offset comes from the line that keeps furthest from the tightest bounds of the last 30 s. An average would follow the queues, which are lopsided under load.

**Wrong guess.** At first a negative `least_transit` failed the run. Between network namespaces a probe takes a few microseconds, and three tests
of three failed by 2 to 19 µs, with nothing for the checker to find. A clock that is off can only add findings of order, so it is now a note on the evidence.

## Lost records

| option | why not |
| --- | --- |
| Sync each record, or have another machine confirm it, before acting | Several times the wait that is being measured. |
| Leave out every stream that the machine touched | Those are the streams that the power was cut to test. |
| Invent the missing events from the survivors' | A second model of the protocol, inside a checker that must not know it. |
| **Ship records every 40 ms, and set apart only what the rest could explain** | Chosen. If the files outlive the fault they are fetched, and nothing is set apart. |

The first version was too lax, as the audit found: once a process had moved off the record, even a duplicate on its streams was only a doubt.
Now each kind of finding names the missing record that could cause it.

## Faults from outside

An operator's word on when a fault struck is on another clock, and whatever makes the fault takes its own time on each machine. So the operator
says only *that* it will come, and the probes say when. Taking every silence for a fault would need no flag, but a starved machine would then excuse itself.

## What the machines showed

Virtual machines of 3 or 4 cores, joined by tunnels. One tunnel's process took half a core at 21,000 packets a second each way. Each run had the peak's groups. *Both faults* are a
power cut of a machine with a member of the arbiter, and a 12 s partition of another.

| machines | nodes | writes | commit | what happened |
| --: | --: | --- | --- | --- |
| 16 | 2,000 | | | The opening collapsed: one machine's tunnel dropped 1.8 million packets of 4.8. From then on 250 processes were placed at a time, not 2,000. |
| 48 | 2,000 | 1/5 | | No fault. Steady until the end, when the harness closed every stream at once: 72,896 violations. |
| 48 | 2,000 | 1/5 | | Both faults. The harness relaunched up to 22,000 processes a second, against 1,700 before: 56,135 violations. So closing and replacing are now paced. |
| 48 | 2,000 | 1/5 | | Both faults, paced: still 38,999 violations, and round trips of 7 s. **The storm was the nodes' own.** |
| 48 | 1,000 | 1/5 | | Both faults: none. |
| 88 | 2,000 | 1/5 | `854bf5e` | Both faults: none. Again with a machine destroyed, disk and all: none, and 4 doubts, each a read whose write was among the 98 ms of lost records. |
| 87 | 2,000 | all | `854bf5e` | Both faults: 6, all of them the clocks'. The top-level p99 was seconds, so this is more than that network carries. |
| 48 | 2,000 | 1/5 | `630bd0d` | The fourth row again, with the storm's cure: none. |
| 48 | 2,000 | 1/5 | `fdd3654` | And again, with the tightened checker and the cure below, the faults coming 25 s later: none. |

The two failed runs with faults had errors without a cause, late errors, hangs and refusals. Neither had a wrong, lost or repeated byte.

**The storm.** At 1,000 nodes a loss added 55% to every machine's packets for four seconds, mostly by redialling the dead nodes five times a second. On machines with two or three directory shards it
added 140%, since every node with a reference to a dead one dialled the shards to ask where it had gone. Idle references no longer ask. The redialling is unchanged.

**A zone that is cut off.** The checker was tightened during these runs, and then found 44 and 40 hangs in the histories of the seventh and eighth rows; the others had been deleted. Pipes with both ends on one node of
the partitioned machine had waited out the partition. Their node tried its 16 far buddies for 300 ms each, and forgave each after 2 s, so it never came to those of its own zone. With four zones
it would have given up on each zone after two tries. It now turns to its own zone when buddies in four zones have failed. The scenario for it waited for ever before.

**Wrong guess: that no rule of order needs slack.** At the full rate the margin fell to -879 µs, and six of seven million writes seemed to be read up to 197 µs before they were made. The bound on each clock's
error had held (2.3 ms), but some machines are much nearer to each other than to the harness. So those rules now allow twice the bound, and the six went away. Steering each clock by its near neighbours as well would allow less.
