# Overload and one crash lost a shared stream

Status: fixed

**How it showed.** The standby's main loop was starved while the holder died, or the holder's while the standby died. The readers got `Lost`.

**Cause.** The references gave the holder up at the mesh's deadline, before the starved standby had bid. A starved holder gave up on a timer, with its verdict on the way.

**Fix.** The holder tells every reference which node stands by, and they turn to it when they lose the holder. A copy gives up only after the arbiter has failed to answer, and never while a reader waits for its saved bytes.

**Test.** `surviving_copy::an_overloaded_standby_takes_over_from_a_dead_holder`, `an_overloaded_holder_outlives_its_standby` and `a_stream_waits_for_a_standby_that_is_too_busy_to_notice_the_holders_death`.

**Cost.** The protocol has changed: one small frame to each remote reference when the standby changes. Each such node also watches the standby's.
