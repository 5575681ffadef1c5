# A bench on real machines: one clock, lost records, and faults that others make

**Problem.** The checker's rules compare times, so a history needs one clock. Its records lived in a memory-mapped file, which a loss
of power takes. And its faults were the harness's own, so it knew their times exactly. On real machines none of that holds.
[`docs/machines.md`](../docs/machines.md) describes the result.

## One clock

| option | why not |
| --- | --- |
| Trust NTP | It is good to a millisecond at best, and says nothing of its error in this run. |
| Record each machine's own time, and correct it afterwards | Sources carry their arrival times with them as they move, so they need the common time while they run. The machines here drifted by up to 31 ppm, which is 4 ms in the peak's two minutes. |
| Give every rule slack, or widen every call by the error | The error is about as long as a write takes, so the rules of order would see almost nothing. |
| Carry a logical clock in the daemon's frames | The bench would no longer measure the daemon that ships. |
| **Correct the clock as it is read, and measure how good it is** | Chosen. |

These were compared by reasoning; only the last was built.

**Why the rules of order need no slack.** Take "a write that returned before another began comes first". For a false alarm, B must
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
