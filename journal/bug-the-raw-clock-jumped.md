# The raw clock jumped for programs that the library does not reach

Status: partly fixed. Tests: `raw_clock::` in `crates/cli/tests/programs`.

A time namespace has one offset for `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW`, so the raw clock's *lead* over the other belongs to the machine. The preloaded library
[made up the difference](twins-on-separate-machines.md#the-raw-clock-ran-backwards). That missed static programs, Go, a cleared environment, `ctypes` and a direct system call.

| option | why not |
| --- | --- |
| Raise the offset until neither clock goes back | Every absolute timeout would end early by the difference of the leads, which at 30 ppm is 78 s after a month. |
| Wait for that long, or refuse the move | Nothing shows whether a program reads the clock through the vDSO, so that would hold for all. The machine with the highest lead could not be drained. |
| The same, for static programs only | It still misses `ctypes` and system calls, and would pin every Go program. |
| **Patch the vDSO, and answer the system call** | Chosen. Those are the only two ways to read the clock. |

These were compared by reasoning.

## The fix

Nothing is done while a stage has been on one machine only, which its boot id tells. After that the target does three things:

- It points each process's `__vdso_clock_gettime` at 60 bytes in the vDSO's padding, which add a shift to the raw clock alone. Children inherit that. If the function begins with an instruction that is not known
  to be safe to displace, the move is refused.
- Its seccomp filter reports `clock_gettime(CLOCK_MONOTONIC_RAW)`, and the warden answers with the same shift. A target that can have no filter refuses a move that would set the clock back.
- It refuses a thread that is inside the vDSO. The source lets such a thread run on until it is caught outside, for 100 ms at most.
  It also refuses one whose stacks have the frame of a signal that interrupted it there.

The last also closes a hole in `CLOCK_MONOTONIC`, which was found by reasoning and never seen. In a time namespace the vDSO reads the machine's time and then adds the offset, so a thread that was moved between
the two would be wrong once by the difference of the machines' uptimes.

The tests give the source's warden and the program a raw clock that is an hour ahead, and show later wardens another boot id. The fix also held [on four machines](clocks-stdio-and-upgrades-on-separate-machines.md), but for the second point below.

## What remains

- `execve` maps a new vDSO. A program that is started after the move, without the library, has its machine's raw clock. That never jumps for it, but it cannot be compared with an older process's reading, just as with
  another stage's. To patch it, the filter would have to report every `execve` of every moved stage, and a signal could then fail that call with `EINTR`.
- With the library, such a program has two raw clocks. The C library's call continues the stage's, while the direct system call follows the unpatched vDSO. One that mixed them saw steps back of 1.3 s.
  The warden cannot mend that alone, as a program without the library must get its vDSO's time. Dropping the library's shift would part every child's clock from its parent's. That has no test.
- A signal whose handler lacks `SA_RESTART` can fail the direct system call with `EINTR`, like any call that the filter reports.
- Only the stack shows a reading that a signal has interrupted. The search covers 256 KiB of a thread's two stacks, or 8 MiB if it blocks a signal, as handlers do by default. It misses a frame beyond that, and one that
  a handler has left behind by `swapcontext`, to return to later. To find those, all memory would have to be read, and every stale frame in it would pin the stage. A stale frame within the search does refuse moves needlessly.
