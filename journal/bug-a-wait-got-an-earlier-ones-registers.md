# A wait got the registers of an earlier one

Status: fixed. Test: `repeated_waits::` in `crates/cli/tests/programs`, which failed before the fix.

**How it showed.** [On four machines](clocks-stdio-and-upgrades-on-separate-machines.md), `seq | perl | base64 | base64 -d` ended with status 0 and a wrong checksum, after 1,344 moves. Only the sum was kept.
On one machine, `base64` then died with `malloc(): corrupted top size`, twice in about 3,000 moves.

**Wrong guesses.** The first was the upgrade that ran just then, the second a wrong count from `read`, and the third a stale page of the twin's stack. One damaged output showed that no input was lost:
a `read` had gone to offset 26,624 of its buffer, where 16,384 was due. So `fread` had the pointer of an earlier call.

**Cause.** In a process with several threads, the first one's timed wait is handed over to the kernel after a stop. At the next stop, the warden took any wait with the same arguments, stack and instruction for that one,
and gave it all the old registers. It knew that two waits can look alike, but doubted only the deadline. So a loop round `poll`, a sleep or a futex could have its variables set back.

The bug dates from `e64c9dec`, and is in `b43c8858`. Joined stdio spread it to plain filters, since the library has a thread, and polls a fast input for 1 ms inside `fread`.

**Fix.** Only the call's number, its result and the instruction are put back. An alarm puts all registers back too, but its tag proves that the call is the very same.

That this caused the wrong sum on four machines is an inference.
