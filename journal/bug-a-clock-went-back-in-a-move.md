# The monotonic clock went back in a move

Status: fixed, but for the raw clock of a program without the preloaded library.

**Who found it.** Work on the raw clock, by reasoning. A loop that only reads `CLOCK_MONOTONIC` then saw it go back by 0.2 ms, twice in 105 moves on one machine. Between two machines the error would be the difference of their uptimes.

**Cause.** In a time namespace the vDSO reads the machine's time, and then adds the namespace's offset. A thread that was stopped between the two added the target's offset to the source's time.

**Fix.** In the last stop, a thread that is inside the vDSO runs on until it is caught outside, while the others stay held. After 4 s, or at once if a signal has stopped its process there, the move is refused.
To step it out would take traps, and the kernel resets the handler of one that is blocked or ignored.

A move by CRIU also set the monotonic clock back against the time of day, by up to 153 ms, so that a wait until a time of day looked short. The target went on from a reading that had come with the state.
It now asks for a fresh one, as a twin's does. At first it asked before the source had spoken, and some moves hung.

The clock still lost the time that the reading took to cross, in each move. On busy cores the same independent test then saw a `sem_timedwait` of 1.3 s end after 1.296.
So the reading now carries its time of day, by which the target tells its age. That is kept between zero and the round trip of the question, in case the machines disagree on the time of day.
Test: `ways::rounds::the_monotonic_clock_keeps_step_with_the_time_of_day`.

**Test.** `ways::rounds::a_clock_that_is_being_read_as_the_program_stops_does_not_go_back`, which failed in 2 runs of 4 without the fix.

**Cost.** The median freeze of that loop was 8.3 ms, and the longest of 93 was 32 ms, in a debug build. Other programs pay one read of `auxv` for each thread that was running.

## Under a handler

A handler may be running that has interrupted the vDSO within those few instructions. That was found by reasoning, and the wrong reading itself has not been seen.

The last stop now searches the 128 KiB above each thread's stack pointer for the kernel's frames, and follows them from a stack for signals to the thread's own (`warden/clock_readers.rs`). A handler that has returned leaves its frame behind.
So a frame counts only if the thread blocks a signal that has a handler and that it did not block then, or that handler has `SA_NODEFER`. At first any blocked signal counted, and an independent test so pinned an idle program. The whole program then runs on, since the handler may wait for another thread, and after 4 s the move is refused.

Test: `ways::rounds::a_move_waits_for_a_handler_that_has_interrupted_the_reading_of_a_clock`, which also moves the program with the stale frame on its stack. It costs one read of each thread's stack in the freeze.

**That sign was wrong both ways.** A program that had since blocked the signal stayed for as long as the stale frame was above its stack pointer, and a handler with `SA_RESETHAND`, which is no longer installed while it runs, was missed.
Once such a frame is found, the warden now follows the thread's calls by their `.eh_frame` (`warden/unwinding.rs`). The frame is live if a call returns to it, and stale if it lies within some function's room. Only where that fails does the blocked signal decide.
Tests: `it_does_not_wait_for_one_that_has_returned_and_whose_signal_is_blocked` and `so_it_does_for_a_handler_that_runs_only_once`, which both failed without it.

## Open

Code without those tables is still kept by a stale frame while the signal is blocked. Expected to fail: `ways::rounds::nor_does_it_if_the_programs_calls_cannot_be_followed`.

**The raw clock** can still jump between machines [for a program without the preloaded library](twins-on-separate-machines.md#the-raw-clock-ran-backwards). A patch to each process's vDSO, with a seccomp rule for the system call, was tried and left out.
A program that was started after the move then had two raw clocks, which were seen 1.3 s apart, and a signal could fail the call with `EINTR`.
Expected to fail: `preload::tests::so_does_a_static_one`.
