# A write that was about to start again was taken for a short one

Status: fixed

**How it showed.** Once, in CI on a busy machine, a writer that was moved while it waited for a full kernel pipe died of `SIGSEGV`. 236 more runs of that test
passed. The kernel's log had no fault, and it logs none for a thread that is traced, which pointed at the warden rather than at the twin's memory or the preloaded library.

**Cause.** To start a call again, the kernel sets the thread back by one instruction and puts the call's number where its result goes. The thread can be stopped
once more before it has left the kernel, and then still seems to be returning from that call. `write` has the number 1, so `Rest::of` saw a write that was cut
short after one byte. It had the thread write the rest, from two bytes before its instruction, which by then was the middle of other code. `writev`, `sendto` and
the other calls whose rest is made up could be misread alike.

It takes a stop just after a release, as a twin's rounds make them. A loop in C that did only that to a blocked writer found this state in 1,640 of 49,800 stops.
The failure in CI left no registers, so it is tied to this cause only by its symptom.

**Fix.** `syscall` leaves its return address in `rcx`. A thread that is two bytes before that has been wound back, and has no rest to do. Comparing the result
with the call's number would not do, since a write can really end after one byte.

**Test.** `whole_writes::a_write_that_is_about_to_start_again_is_not_taken_for_one_of_one_byte` puts a writer in that state and moves it. Without the fix it exits with 139.
