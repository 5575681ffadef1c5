# The benches of the end-to-end tests starved each other

Status: partly fixed

**How it showed.** The full tests found it at `fff912e0`, on 32 cores that ran nothing else and were slower than earlier ones. In `campaigns::kills_between_seal_and_settled` one watch for a loss took 7.6 s, and in
`benching::waits_are_split_by_what_a_fault_touched_and_plotted` a write that no fault had touched was not delivered. On 18 cores `21df2413` fails two such tests as well.

**Cause.** About two dozen tests each start a whole cluster in the same moment, and some 200 threads then wait for a core. That this caused those two failures is likely, but neither was traced.

**Fix.** The tests take turns, one bench for every five cores. No test's workload, faults, seed, limits or assertions changed.
Other test binaries run beside them only [on other cores](tests-in-lanes.md).

**What is left.** This mends the tests, and not the system: [a starved node still reports a loss late](bug-a-starved-node-reports-a-loss-late.md). That has expected failures of its own.

**Cost.** The tests take longer, and no longer meet starved nodes by chance.
