# The standard streams of movable programs

**The problem.** A movable program's copy is a new OS process on another machine. Its [stdin](bug-a-move-ended-a-library-programs-stdin.md) and [stdout](bug-a-move-cut-a-library-programs-stdout-short.md) stay behind, and a program that used them lost data with status 0.
Most programs inherit both and use neither, and those must go on moving. The options were weighed by reading, and only the chosen ones were built.

| option | why not |
| --- | --- |
| The first process stays as a relay, and passes on the status. | It is `driftline run` again. The old node could not be switched off after a drain, and callers that wait for the first process would hang. |
| Refuse whenever one of them is a pipe or a file. | It is the only rule that misses nothing. But containers, supervisors and CI give pipes to everything, and the project's own example would stay. |
| Refuse if it differs from the parent's. | That pins every program whose caller reads one line of "ready". |
| The first process exits with a failure. | A supervisor would start it again, beside its copy. |
| Watch the file with inotify, or by its offset. | Both show the writes of every process that shares it. A user has 128 inotify instances. |
| **Refuse on signs of use, and make a later read fail.** | Chosen. |

**The signs.** Python's raw files can be asked to tell of their transfers. Rust's cannot, so there the sign is that bytes wait in the kernel between two steps. It is remembered, since they may then lie in the program's buffer.
What a program reads or prints as it starts is no sign: settings on stdin and a line of greeting are over by then. A stdout that is also the stderr is a log, which includes that of every program that a node starts.

**The stdin that fails.** The first plan was to close it, or to open it for writing only. Rust's standard library takes `EBADF` for the end. A directory keeps a child that is Python from starting. An unconnected socket fails with `ENOTCONN`, and wakes a poll.

**No such guard exists for stdout.** By the time of a late write the caller has its status, and to fail the write would only kill programs that log.
