# A move cut sleeps short, lost signals, and let a shell run ahead

Status: fixed

**How it showed.** `sleep(6)` and `poll` returned at once. A Python read with an alarm blocked for ever. A timer's signal was lost, also by a refused move. Under `set -m`, bash took its command for stopped and ran the next. A long write to a pipe inside a stage came out short.

**Cause.** CRIU winds an interrupted call back whatever signal is pending, ends timed waits with `EINTR`, and reads pending signals long before timers. The `SIGSTOP` itself could be seen by a parent, and cut calls short.

**Fix.** A move sends no signal, and CRIU sees only parked threads. The warden gives each thread its own registers back, and has it do the rest of its call (`warden/calls.rs`). Signals that came during the dump are added to the image (`signals.rs`), and a process's first thread takes them before the others go on.

The kernel does not say how much of a `poll` is left, so that is taken from when the scheduler last ran the thread (`sleep.rs`). Where it cannot be known, the wait starts anew at its first move, and ends late but not early. So does a socket's own timeout, at every move.

That fix had two faults of its own. The warden read the program's clock before it worked out how long the thread had slept, so waits ended early by as long as that took, up to 4 ms under load (`signals::the_time_that_a_warden_takes_is_not_counted_as_slept`, which without the fix fails in most runs). And it set the mask again before it passed on a signal, so that a signal which only `epoll_pwait` let in ended the call without running its handler.

Tracing itself showed too. The kernel does not drop an ignored signal for a traced thread, and if that is stopped it wakes another, whose `epoll_wait` then says `EINTR`. That could happen for as long as a moved
wait lasted. Signals are addressed only to a process's first thread and to those that have children, so only the waits of those matter (`warden/escort.rs`):

- A sleep, a `poll` or a futex is begun with the time that is left, interrupted at once, and left to the kernel's own restart, untraced. The warden remembers the deadline for the next move.
- The kernel has no such restart for a timed `epoll_wait`, `sigtimedwait` or a long write. While one of those lasts, the other threads stop at each system call, and one that was cut short for no handler is finished.
  That [made them crawl](bug-an-escort-made-threads-crawl.md), so a wait with over a second left is now ended from outside instead.

Tracing the others without those stops would not do, as it misses an `EINTR` for a signal that a third thread has taken.

A thread that woke and was just entering its next wait as it was interrupted had the old wait's length counted against the new one. That seems to have happened once in about 700 moves of a program
that sleeps thousands of times a second. Looking again just before the interruption left a gap of microseconds, since the kernel counts the same switches whether the interruption woke the thread or found it awake.
So the warden first sets a hardware breakpoint, which only counts, where the wait returns to. A wait that has returned lends its length to no other (in the crate `stage`,
`a_wait_that_ends_after_the_last_look_lends_its_length_to_no_other`). That takes one `perf_event_open` for each waiting thread in a move.

That gap at first remained on a machine without such breakpoints, on a node that may not set them, and for the threads beyond half of the warden's limit on descriptors. There a wait now begins anew.
The fear that it would then never end was wrong: only its first move needs the scheduler's figure, and the wardens keep its deadline from then on.

**A limit.** A stop and a continue end an `epoll_wait` with `EINTR` too, so programs must expect that, and the guide states what follows. The ignored signal keeps a gap of microseconds too. Threads can be attached to only one by one. A move takes the first thread last, which is enough unless another has children, for then each of the two can
wake the other. The gap is also there when the warden stops a single thread to correct a call on a FUSE file. A program that ignores a thousand signals a second, with children and with waits of each kind,
had 3,000 calls cut short in 71 moves before the fix, and none in 135 after it. The program meets the same without any move whenever a thread blocks that signal, as `posix_spawn` does.

A run under load then found a further gap, for threads that have only just been started. Under 2,000 ignored signals a second, the program of the tests had one `epoll_wait` cut short in 803 moves.
One that starts a thousand threads a second had 1 in 64 moves at `21df2413`, and 8 in 61 at `af89768a`, so the time that the breakpoints take may have widened it. Each is one run, on busy cores.
To stop the other threads first, and list the threads again before the first is taken, was tried. It left 6 in 60, so the cause is not known, and it was not kept.
No test shows it at will, but `signals::no_wait_of_any_thread_notices_a_hail_of_ignored_signals_while_it_moves` can meet it by chance.

**Test.** `signals::waits_neither_end_early_nor_begin_anew_however_often_they_move`, `signals::an_ignored_signal_interrupts_no_other_thread_after_a_move`, and the others of `programs/signals.rs`.

**Cost.** The warden traces a thread until the wait that was moved ends, so no debugger can attach to it meanwhile. While the other threads stop at each call, the same goes for them, and each of their
system calls takes tens of microseconds longer. A wait that was left to the kernel, and is then stopped and moved again, begins anew unless it asks to be told what is left. A process that was stopped twice in
one timed wait moves only once it has been continued.
