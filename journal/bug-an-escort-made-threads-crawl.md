# After a move, a program's working threads could crawl for an hour

Status: partly fixed

**How it showed.** Node ran a worker thread, and its first thread waited for a timer that was an hour away. After a move the worker made 8,000 small reads a second, where it had made 1,600,000.
So did a thread under Python's `asyncio.wait_for`.

**Cause.** A timed `epoll_wait` that was moved is finished under tracing. So that [no other thread notices](bug-move-cut-sleeps-and-lost-signals.md), all the others were stopped at each of their system calls
until that wait ended.

**Fix.** A wait of that kind with over a second left now begins anew, untraced, and the warden ends it at its true deadline (`warden/alarms.rs`). To know the very same call again, it sets a bit in the
upper half of the call's number, which the kernel ignores and the program never sees.

Counting the thread's switches would not do: a wait that returns at once and the next that looks alike have the same count, and the second would end early. Tracing the others without stopping them
would miss an `EINTR`.

That fix had two faults. The kernel runs a waiting handler before it starts a call again, so a signal that only the mask of an `epoll_pwait` blocked ended that call with `EINTR`. A wait without a limit had
always done so. Such a wait is now finished under tracing (`signals::a_signal_that_only_a_wait_blocks_does_not_end_it`). And the warden gave the registers of a tagged wait back to
[a set-user-ID program](bug-a-move-let-a-user-steer-a-root-process.md).

**Open.** A write that was cut short must return the count of all its parts, and only a tracer can add those up. If it began anew and untraced, it would write its first part twice.

**Test.** In `signals::`: `a_first_threads_long_epoll_wait_leaves_the_working_threads_untraced`, `a_first_threads_long_wait_ends_at_the_deadline_that_it_had_before_it_moved` and
`a_first_threads_long_epoll_wait_keeps_its_deadline_and_lends_it_to_no_other`. Expected to fail: `a_first_threads_blocked_write_leaves_the_working_threads_untraced`.

**Cost.** If the wait lasts to its end, all threads of the process are stopped once more for a moment. With a debugger attached by then, it ends late. The other threads are still slow for up to a second after
a move, and for as long as a write of the first thread's that was moved is blocked. They are slow for a whole wait before Linux 5.14, if the alarm has found a later wait with the very same arguments, or if a signal waits that only the call blocks.
