# A long chain of passed pipes was taken for a cycle

Status: fixed

**How it showed.** Each pipe's one message passed the reading end of the next. Of 40 saved parts the consumer got 33, and then an error, with no fault.

**Cause.** Inboxes whose readers lie only in each other's messages were found by counting their depth up to 32, and a chain reaches that too.

**Fix.** A depth also counts laps, by Brent's method, and an inbox is collected only if even its most direct reader has several. A higher limit would only have moved the
bug. Refusing a pass is not enough, since a chain grows deeper when a descriptor is closed.

That alone left cycles that cross unfreed for ever, in about one siege of a thousand: the most direct way is then the one that avoids the inbox by which laps are counted. So a
way also notes in 64 bits which inboxes it has seen, and is going round once it has far more steps than those bits explain. In a tangle of more than about 40 inboxes the
bits filled up, and it was never freed. So the bits now start afresh for each stretch of the way, which is twice as long as the last and samples half as many of the inboxes. Sooner or later
the sample of any tangle is small enough to be told from that of a chain.

A chain of over 32 pipes was still freed, with its saved bytes, if its first pipe was read and sent to its far end about once a second. Old news of a depth then kept ahead of the reader, and met the same
inboxes again and again. So a way now knows an inbox by its readers. Each pass makes a new reader, and only in a true cycle do they stay the same.

**Tests.** `a_long_chain_of_passed_pipes_is_no_cycle`, `a_chain_whose_pipes_are_used_again_is_no_cycle`, `a_long_cycle_is_freed`, `a_tangle_of_cycles_is_freed` and `a_large_tangle_is_freed_too`, in `lab/sim/tests/scenarios/found/parcels.rs`;
`a_way_round_any_number_of_inboxes_is_found_and_a_straight_one_never`, in `crates/core/src/stream.rs`.

**Cost.** The message `Stored` has changed. A cycle of more than about eight inboxes is freed later, after up to some six seconds for each of them, and a tangle of over 40 after up to twenty. A seat is 12 bytes larger.
