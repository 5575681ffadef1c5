# A peer's reservation could overflow the budget

Status: fixed

**How it showed.** The corpus of the `cores` fuzzer panicked in `Budget::record`, after other changes had shifted its schedule.

**Cause.** A move's `Reserve` could claim any number of references. Where no quota refused it, two such claims overflowed their sum.

**Fix.** A number that does not fit in 32 bits is refused when the frame is decoded.

**Test.** `no_move_reserves_so_many_references_that_their_sum_could_overflow`.

**Cost.** None.
