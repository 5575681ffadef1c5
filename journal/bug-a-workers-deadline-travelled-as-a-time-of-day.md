# A worker's deadline travelled as a time of day

Status: fixed. Test: `a_workers_state_has_the_time_that_is_left_and_no_reading_of_a_clock`, in `crates/stage/src/hosted/retirement.rs`.

**How it showed.** An independent test set one daemon's clock two minutes apart, scaled a service down and moved the retiring worker. Its client was reset after 1.1 s, where 30 s are promised.

**Cause.** The deadline was a reading of the wall clock, which another machine took for its own. So was that of a connection that waits for a declared path's listener.

**Fix.** Both travel as the time that is left.

**Cost.** The time in transit is not counted, so each move puts the deadline off by that much.
