# A process that is exiting holds up a drain

Status: open

**How it shows.** A process exits with writes that its stalled reader has no room for. The drain of its node names it, and waits for that reader.

**Cause.** Its exit waits until those writes are saved, and a process that is exiting is refused a move, since its program no longer saves any state.

**Fix.** None was tried. The core would have to move such a process without its program. A drain also waits while the arbiter is down, which is a delay
that the guarantees allow.

**Test.** `a_process_that_exits_with_a_write_that_is_not_saved_holds_up_no_drain`, in `crates/sim/tests/scenarios/draining.rs`, is expected to fail.
