# The test of a hail of ignored signals failed by chance

Status: fixed

**How it showed.** A run of the tests on busy cores found it: `signals::no_wait_of_any_thread_notices_a_hail_of_ignored_signals_while_it_moves` failed with one interrupted `epoll_wait`. Its program did so under `21df2413` too.

**Cause.** The test was wrong. Its first thread started the hail, and then its other threads. `pthread_create` blocks all signals for a moment, and the kernel keeps an ignored signal for a thread that blocks it,
and wakes another. So the program failed by itself, with no Driftline and no move: 221 times in 1,600 starts on a busy machine.

**Fix.** The hail begins once the threads have been started, and lasts through the moves as before. The same 1,600 starts then had no interruption.

**Test.** That one. Its signals, waits, moves and assertion are unchanged.

**Cost.** None.
