# The watchdog aborted a node that was only starved

Status: fixed

**How it showed.** A node that was let run for 2 ms in every 400 aborted in a turn that needed about 50 ms.

**Cause.** The watchdog left out only the time in the scheduler's queue. A process that is stopped or throttled is in none, so each pause counted as standstill.

**Fix.** While the loop's thread is runnable, only its own CPU time counts. While it sleeps in a system call, the time on the clock does. The limit is still 10 s.

**Test.** `a_loop_that_is_paused_again_and_again_has_not_hung_unless_it_sleeps_or_spins`.

**Cost.** One more read of `/proc` for each look at a turn that lasts.
