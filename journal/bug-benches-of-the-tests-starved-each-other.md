# The benches of the end-to-end tests starved each other

Status: partly fixed

**How it showed.** The full tests found it at `fff912e0`, on 32 cores that ran nothing else and were slower than earlier ones. In `campaigns::kills_between_seal_and_settled` one watch for a loss took 7.6 s, and in
`benching::waits_are_split_by_what_a_fault_touched_and_plotted` a write that no fault had touched was not delivered. On 18 cores `21df2413` fails two such tests as well.

**Cause.** About two dozen tests each start a whole cluster in the same moment, and some 200 threads then wait for a core. Both failures came back when four copies of each workload
shared three cores, with a debug build of `b43c8858`. Six of eight runs of the first had an error after over 5.5 s, the latest after 10.2 s, and seven of sixteen of the second had such a write.

- **The late error.** The first test delays packets, through threads of the harness. Those ran at ordinary priority beside etcd and the arbiter, which have the highest. They waited for a core for over half of
  662 sampled windows, and the heartbeat threads in none. So the wire itself held packets, which no fault recorded. The nodes' main loops were as starved, and some logged a loss 3 s or more after it was due.
- **The write.** It had been read, and its writer was killed before the receipt came. The report counted it as undelivered, since it was never saved, but looked for faults only until it was read.
  Starvation widened that gap from microseconds to tens of milliseconds. No byte was lost.

**Fix.** The wire's threads have the highest priority. A write that was never saved counts as touched by any later fault (`a_crash_touches_a_write_that_was_read_and_still_awaited_its_receipt`).
The tests still take turns, one bench for every five cores. No test's workload, faults, seed, limits or assertions changed.
Other test binaries run beside them only [on other cores](tests-in-lanes.md).

**What is left.** [A starved node still reports a loss late](bug-a-starved-node-reports-a-loss-late.md). That has expected failures of its own.
The campaign also had errors without a cause, and moves that were given up though their killed target had never held the process. Neither was traced.

The same contention was made again once a main loop's priority [rose with its lag](bug-overload-starves-some-pipelines.md) and [a kill was proof of a death](bug-a-starved-heartbeat-thread-lost-living-peers.md):
four copies of each workload on three cores, with a debug build, and a build beside them. Nodes were overloaded for three quarters of the time.

| workload | runs | with a violation | latest error |
| --- | --: | --: | --- |
| the kills | 8 | 0 | 5.25 s in one run, and under 5 s in the others |
| the split of waits | 16 | 1 | 5.04 s in that run |

In that run the mesh lost the dead node after 4.4 s on the holder's node and 4.5 s on the reader's. The shared pipe's ending then took another half second among overloaded nodes, while it recruited a new standby.
Why it took so long was not traced. So the tests still take turns.

**Cost.** The tests take longer, and no longer meet starved nodes by chance.

## On links of datagrams

At `4e6f704c` four copies of each test shared three cores again. All 8 runs of the kills passed, and 12 of 16 of the split of waits. None lost a write.

- In one, three reads of a shared pipe ended 5.00 to 5.11 s after the kill. The holder's node, which was overloaded, gave its first errors after 4.66 s, and the ending took the rest. That is [the starved node's late report](bug-a-starved-node-reports-a-loss-late.md).
- In three, which ran in the same seconds, the killed node had not rejoined 15 s after its restart. Their logs were not kept. In 18 further runs, six at a time, the wait after the load was 0.1 to 15 s, and alike in clusters that ran together.
  So something of the whole machine probably holds a start up, while other work starts and ends hundreds of nodes. It was not found.

The turns therefore still hide late errors, and stay.
