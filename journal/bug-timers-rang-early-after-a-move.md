# Timers rang early after a move by CRIU

Status: fixed, but for `timer_getoverrun`.

**Who found it.** An independent test of the moves. A `timerfd` with an absolute time rang up to 723 ms early, and periodic ones lost or gained ticks. Any idle `timerfd` sends a program by CRIU.

**Cause.** CRIU adds only the whole seconds of the clock to the time that was left. It also gives each timer that time anew, so a periodic one loses the ticks of the move.

**Fix.** The wardens read each `timerfd` once the program has stopped, and set it after the restore, with the code that a twin uses (`crates/twin/src/state/tickers.rs`). It keeps its deadline, and the kernel counts its unread ticks again.
A time from now on `CLOCK_REALTIME` is kept by the monotonic clock, where a twin had begun it anew. Its unread ticks are counted by the warden, and it is late by one script.
Setting it to a time of day instead gave it ticks early by the monotonic clock.

By reading, CRIU's other timers could be early too, if the target's clocks had begun to run later than the dump had read them. The target now waits until its clocks show the end of the dump.

A timer on the processor time of one of several threads [is refused](bug-criu-dropped-what-a-twin-refused.md), as nothing shows whose it is.

**Test.** `carried::by_criu::a_timerfd_keeps_its_deadline_and_its_ticks_by_either_way`, which failed without the fix.

**Cost.** One or two scripts for each `timerfd`.

## Open

`timer_getoverrun` says zero after a move, of a signal that was taken before it. The kernel sets that count only as a signal is taken, from the time that has passed, and every `timer_settime` clears it.
To ring and take the signal again would also count the periods of the move, and the program has yet to hear of those. To refuse would pin any program that is always a little behind its timer. The count in the signal's own `si_overrun` is right.

Expected to fail: `carried::a_timer_remembers_the_overruns_of_the_signal_that_was_taken_last`.
