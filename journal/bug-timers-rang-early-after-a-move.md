# Timers rang early after a move by CRIU

Status: fixed

**Who found it.** An independent test of the moves. A `timerfd` with an absolute time rang up to 723 ms early, and periodic ones lost or gained ticks. Any idle `timerfd` sends a program by CRIU.

**Cause.** CRIU adds only the whole seconds of the clock to the time that was left. It also gives each timer that time anew, so a periodic one loses the ticks of the move.

**Fix.** The wardens read each `timerfd` once the program has stopped, and set it after the restore, with the code that a twin uses (`crates/twin/src/state/tickers.rs`). It keeps its deadline, and the kernel counts its unread ticks again.
A time from now on `CLOCK_REALTIME` is kept by the monotonic clock, where a twin had begun it anew. Its unread ticks are counted by the warden, and it is late by one script.
Setting it to a time of day instead gave it ticks early by the monotonic clock.

By reading, CRIU's other timers could be early too, if the target's clocks had begun to run later than the dump had read them. The target now waits until its clocks show the end of the dump.

A timer on the processor time of one of several threads [is refused](bug-criu-dropped-what-a-twin-refused.md), as nothing shows whose it is.

**Test.** `carried::by_criu::a_timerfd_keeps_its_deadline_and_its_ticks_by_either_way`, which failed without the fix.

**Cost.** One or two scripts for each `timerfd`.

## The last signal's overruns

`timer_getoverrun` said zero after a move, of a signal that was taken before it. The kernel sets that count only as a signal is taken, from the time that has passed, and every `timer_settime` clears it.
So the target now sets the timer back by just so many periods, and takes that signal. Test: `carried::a_timer_that_does_not_ring_in_the_move_keeps_its_last_overruns_and_its_beat`.

## What that left open

That fails if the timer rings again before the move ends, and the count is then zero until the program takes the new signal. The preloaded library could show the old count, but cannot tell that zero from a later signal's.
To ring and take the signal again would also count the periods of the move, and the program has yet to hear of those. To refuse would pin any program that is always a little behind its timer. The count in the signal's own `si_overrun` is right.

Expected to fail: `carried::a_timer_remembers_the_overruns_of_the_signal_that_was_taken_last`.

## Refusing that state

A wrong count is worse than a late move, so the move is now refused in just that state: the last signal had overruns, and the timer has rung again. The source refuses before it takes any signal, so the original keeps its count.
If the timer rings later, the target finds that and refuses. A program that is always behind its timer stays, which is the price. That test now expects the refusal, and the same count afterwards.
