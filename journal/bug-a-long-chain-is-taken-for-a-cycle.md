# A long chain of passed pipes was taken for a cycle

Status: fixed

**How it showed.** Each pipe's one message passed the reading end of the next. Of 40 saved parts the consumer got 33, and then an error, with no fault.

**Cause.** Inboxes whose readers lie only in each other's messages were found by counting their depth up to 32, and a chain reaches that too.

**Fix.** A depth also counts laps, by Brent's method, and an inbox is collected only if even its most direct reader has several. A higher limit would only have moved the
bug. Refusing a pass is not enough, since a chain grows deeper when a descriptor is closed.

**Tests.** `a_long_chain_of_passed_pipes_is_no_cycle` and `a_long_cycle_is_freed`, in `crates/sim/tests/scenarios/found/parcels.rs`.

**Cost.** The message `Stored` has changed. A cycle of more than about eight inboxes is freed later, after up to some six seconds for each of them.
