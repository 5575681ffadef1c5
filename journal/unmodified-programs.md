# Running and moving unmodified programs

Date: 2027-01-04. Commits: `cf8f40f`; entry in `cfbd473`. Numbers: `scripts/bench-run`.

`grep` must get a `write(2)` that returns only when saved, and must be movable while it sits inside one. FUSE gives the first and CRIU the second,
but each breaks the other: a thread cannot be dumped inside a FUSE request, and the only way out of one is an error.

## Where the halves run

A shim process that is itself a movable client would have kept all this out of the daemon. But a client runs as its owner, and FUSE and CRIU need root;
and every byte would cross one more socket. So the bytes are carried inside the node, by a program that never blocks, and a *warden* process does what
does block. Only this form was built.

The FUSE server is about 130 lines of our own, because it has to be one more descriptor in the node's event loop, where the `fuser` crate runs a
blocking session. Each descriptor is a file system whose root is a regular file, made with `fsmount` and never attached. Nothing can be left
mounted, and the last `close` ends the file system, which is the end-of-stream.

The warden is the first process of a pid namespace, so pids are free on any target and the program cannot outlive it. It holds a second writer of the
program's stdin. Without that, a node's death would close the pipe first, and `sort >file` could finish on half its input before it was killed.

## A write that meets a move

Nothing completes while a process is frozen, so such a write can be neither finished nor cancelled. The options:

- Answer "written", and keep the program stopped until that is true. A failure could then not be reported. Not built.
- Answer `EINTR` and patch the registers in CRIU's image. That mends moves only, and Ctrl-Z would still kill `gzip`. Not built.
- **Answer `EINTR`, with the thread traced, and exchange that for the kernel's own restart code.** The write travels without its caller, and the repeated
  system call adopts it. Signals then behave as on a pipe too.

## What went wrong

**Short writes lost data.** Stopping a thread makes a long write return its count so far, on a kernel pipe as on FUSE. We first took that for the
program's business, as it is after Ctrl-Z. The 2 GB test delivered 1,967,031,408 bytes and exited 0: with `PYTHONUNBUFFERED` set, Python passes the
count up and the script ignores it. Now a FUSE write is made again from its start, and the node skips what it has saved; the rest of a pipe write is
read from the program's memory. Pipes inside a stage still get the short count.

**Churn starved the pipeline.** At 100 moves a second each stage was frozen again as soon as it arrived: one pipeline was still unfinished after
7,300 moves. `--churn` now leaves a program as long as its last move took.

**Moves took 220 to 420 ms.** CRIU lists every socket of its network namespace for each dump, and a benchmark of hundreds of nodes was running beside
it: 0.56 s of one logged dump's 0.59 s. The tests and the benchmark now have a network namespace of their own. A real machine with as many sockets will
pay this.

**A 400 MB program made its node look dead,** because the node's one thread copied the image several times. It now copies it once on each side, and
an image is bounded at 192 MiB. A 100 MB heap was frozen for 2.1 s before, and for 1.7 and 2.0 s after, so the copies were not most of that time.

**A test lost a saved line,** and the system was right. It moved the writer to a random node and killed that, which in two of eight repeats was also the
reader's, and in one was that of `run`.

## Figures

`scripts/bench-run` three times, each the median of three rounds. The 32-core machine was busy with other work (a load average of 85 to 127), so
ratios under 1 are noise, and the rest are likely to be pessimistic.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `gzip \| gunzip \| sha256sum` on kernel pipes | 4.44 s | 5.04 s | 5.12 s |
| with `--buffered-writes` (the target is 1.15) | 0.99 times | 0.88 | 0.87 |
| with strict writes | 1.09 times | 0.89 | 0.95 |
| A 4 KiB write: kernel, buffered, strict | 4.6, 17, 114 µs | 3.9, 14, 113 | 6.6, 18, 169 |
| A 128 KiB write: kernel, buffered, strict | 76, 378, 446 µs | 80, 330, 356 | 76, 351, 358 |
| `sleep` frozen, buffered: median, most | 99, 181 ms | 101, 164 | 81, 123 |
| `sleep` frozen, strict: median, most | 125, 185 ms | 131, 192 | 101, 175 |

At a load average of 25, 19 moves of that pipeline's stages were frozen for 58 to 94 ms. Under the heavy load, a median of 120 ms had 32 ms of dump,
31 ms of restore, and 34 ms between them, in which the image travels and the target's warden starts and makes its mounts. Putting off the closing of the
target's mounts, which waits for the kernel, gave medians of 80, 55 and 71 ms against 82, 62 and 80: too little for the added state, so it was dropped.
Starting the target's warden before the source stops has not been tried.

`wrk` with four connections to four Python workers made 68,486 requests in 30 s with no error, through 167 moves.
