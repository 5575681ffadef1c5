# A wait got the registers of an earlier one

Status: fixed. Test: `signals::repeated_waits::` in `crates/cli/tests/programs`, which printed `0 1` for `1 1` before the fix.

**How it showed.** An independent test of moves ran a loop round `poll` in a program with two threads. It printed 7 to 12 three times, with status 0.
Earlier, `base64` had died with `malloc(): corrupted top size`, twice in about 3,000 moves. The wrong guesses then were a wrong count from `read`, and a stale page of the twin's stack.

**Cause.** In a process with several threads, the first one's timed wait is handed over to the kernel after a stop. At the next stop, the warden took any wait with the same arguments, stack and instruction for that one,
and gave it all the old registers. It knew that two waits can look alike, but doubted only the deadline.

**Fix.** Only the call's number, its result and the instruction are put back. The number is also tagged in its upper half, as for an alarm. Without that, a later wait that was stopped before it had slept
could still be given the first one's deadline, and end early. An alarm puts all registers back, but its tag proves that the call is the very same.

**Cost.** None.
