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

## A second attempt at stdout

**The first write after a move cannot be cured** while the released documents hold. They say that a program moves whatever its stdout is, and that its first process then exits with 0. At the move, a program that will print later looks like one that never prints. So its caller has the status before the output exists. Each way out changes what every program with a captured stdout gets, and none was built:

| option | what a program that never prints would get |
| --- | --- |
| The first process stays, relays the output and passes on the status | A caller that waits for it after the move hangs, and it holds up its node's drain for the program's life. |
| Refuse every such move | The examples would not move from a container, a script under CI or `Popen(stdout=PIPE)`. |
| The first process fails | A supervisor starts it again, beside its copy. |

**A program that has written can be seen,** in either language. No call says who wrote to a descriptor, but two counts together do:

| option | why not |
| --- | --- |
| inotify alone | A script that shares its stdout with the program would pin it. |
| The process's count of writes in `/proc/self/io` alone | A program that writes files, as the documents advise, would be pinned. |
| Put a pipe of our own in its place, with a thread that passes bytes on | An `_exit` or an `exec` just after a write would lose it. |
| Define `write` in the Rust library | It would replace that in every binary that links the library, the daemon among them. |
| **Both counts have changed within one stretch** | Chosen. |

A stretch ends after each wait: at the end of a step and of its `apply` in Rust, and after each call in Python. So the stretch in which a program may print is short, and another process's write must fall into it to be mistaken. Tokio has no steps. There a stretch lasts from one `move_requested` to the next, and a program that writes to any file while others write to its stdout is pinned.
Tokio and the Python library wake their threads by writes of 8 bytes, which are taken out of the count. Python still has its exact sign for `sys.stdout`.

**Still missed.** A child that has not been waited for; the start of a line that Rust has yet to flush; under tokio or by `os.write`, output that is all in writes of 8 bytes; and anything on a kernel without `/proc/self/io`.

**Cost.** Only where stdout is a pipe or a file other than stderr: an inotify instance, and two system calls for each stretch. That was not timed. If the user has no instance left, every write of the program's own counts.
