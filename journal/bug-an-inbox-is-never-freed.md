# An inbox was never freed, and the arbiter was asked with no fault

Status: fixed

**How it showed.** In a few random runs of a million, an inbox outlived all its references, or a standby started an election though nothing had failed.

**Cause.** When a passed writer had been closed by an earlier keeper, the holder told the later one that it was gone and then asked after the seat. That question was
ignored, so the seat stayed. And a holder that had just swapped with one standby told another that the inbox was vacant.

**Fix.** The closed seat is removed at once, and both keepers are told. A former holder does not answer such a standby while it stands by itself.

**Tests.** `an_inbox_is_freed_though_a_passed_writer_was_closed_by_an_earlier_keeper` and `a_sender_whose_close_is_overtaken_by_the_carrier_is_freed` in
`lab/sim/tests/scenarios/found/parcels.rs`; `a_standby_that_asks_the_old_holder_during_a_swap_starts_no_election` in `copies.rs` beside it.

**Cost.** None. No soak of hours was run, so a leak that only such a run would show is not excluded.
