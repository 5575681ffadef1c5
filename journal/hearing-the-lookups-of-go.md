# Hearing the lookups of Go's programs

**The problem.** A program that the preloaded library does not reach finds no process outside its stage in `/proc`, so it takes a living holder's pid lock for stale. [Nine cures](bug-a-pid-file-excludes-no-other-stage.md) had been rejected on paper. The first of them, to report lookups in the seccomp filter, was now built and measured.

**What the paper had missed.** It said that every lookup of every program would wait for the warden. But a filter sees the address of the calling instruction. A program that is linked at a fixed address makes its calls from the lowest 4 GiB, and a shared C library never does. So the filter can pick those programs, and leave the others alone.

## Numbers

One machine, a cluster of three nodes on four cores that builds shared, and a build without optimisation for release. The program of Go was built by 1.26.3 without cgo. Times are the range of three runs of 30,000 calls.

| | before | with lookups heard |
| --- | --- | --- |
| A second line of Go takes a lock that a first holds, checked by `os.Stat` and `cmdline` | taken | held |
| The same, where a plain process holds it | taken | held |
| The same, once the holder has ended | taken | taken |
| `os.Stat`, one thread | 1.9 to 2.4 µs | 18 to 29 µs |
| `os.Stat`, eight threads, for each call of all | 0.8 to 1.3 µs | 19 to 24 µs |
| `stat`, `open` and `access` of static glibc, which are not heard (one run) | 5.3 µs | 5.6 µs |
| Calls that fail of 100,000 heard ones, in static C under a timer of 1 ms whose handler lacks `SA_RESTART` | 0 | **534,** at 1,718 signals |
| The same with `SA_RESTART` | 0 | 0, at 1,713 signals |

The warden has one thread, so a stage's programs of Go now make about 45,000 lookups a second together. One that did nothing else moved 16 times by a twin and 24 times by CRIU, with no failed call.

## The choice

The paper was right about `EINTR`. Three signals in ten failed a `stat`, and a shell's `test -f` would take that for a missing file. That is a wrong answer in commoner use than the loss which it cures. So only Go is heard, whose handlers all restart a call.
Go passes `AT_FDCWD` as 64 bits, and glibc on x86-64 as 32. The filter tests that and the address (`When::IsGos`).

| choice | why |
| --- | --- |
| The warden makes the call, for the directory and for `cmdline`, `comm`, `stat` and `status` | No library is there to repeat it in the right directory. The kernel checks no right as it opens those four, so the warden's own give nothing away. |
| Any other file of such a process ends the stage, with 125 | The program would take any error for a stale lock. |
| Read six bytes of the path first | To read a path of unknown length takes an `open` of the thread's memory. This was not timed by itself. |

A static program of musl at a fixed address may pass the same test when it calls `openat` or `faccessat` itself, by reading. It can then get `EINTR` there, as it can [in the other calls that are heard](bug-a-signal-failed-calls-that-the-filter-reports.md).

## What is left, and what to try next

Static C and Rust, Go that is built position-independent or for Arm, a lookup relative to a descriptor of `/proc`, `env -i`, and every listing are as before. None of these was built:

| option | what it would take |
| --- | --- |
| Hear all programs at a fixed address, and trace one from the time that it installs a handler without `SA_RESTART` | At each signal the warden would make an interrupted lookup restart. Such a program could no longer be debugged, and a move's own tracing would have to share it. |
| FUSE at `/proc` | It alone reaches every program, and no handler interrupts it. A first lookup could mount the real directory and answer `ESTALE`, so that no link shows. But `statfs` would differ for all, and the warden, CRIU and twins use that same `/proc`. |

**What an independent test found.** A static program of musl at a fixed address passes for Go's. Under a timer of 1 ms without `SA_RESTART`, about 40 of 8,000 of its `openat` and `faccessat` failed with `EINTR`, where 0.2.0 had none. The fix was kept, since the bug that it cures loses data in silence.
