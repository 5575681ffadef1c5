# A library program's crash looked like a clean close

Status: fixed, as far as a socket of the kernel does better

**How it showed.** Half an answer had a clean end after a Python exception or failing `sys.exit`, a panic on tokio, or a Rust `main` that returned an error. So had a
child's input that was cut short, a connection that was accepted ahead and never taken, and the output of a `spawn` that was refused.

**Cause.** Every drop closed, and so did the exit, unless something had been seen to go wrong.

**Fix, in Python.** A dropped stream waits until its thread is seen to go on. A close that comes from a finalizer is a drop, and one from a `with` that an exception is
leaving is an abort, whatever wraps the stream. Python hides the status of a `SystemExit`, and to wrap `sys.exit` would miss `raise SystemExit`. So the last byte of
the `Exit` frame is the status itself, which glibc's `on_exit` supplies: any other than zero leaves the frame incomplete.

**Fix, in Rust.** A drop is a loss while the thread that joined the node panics, or the runtime shuts down. The exit waits until what is to be lost has been.
An error that leaves `main` cannot be seen by a drop, so `Node::require_close` makes every drop a loss, and the guide and the examples use it.

**What the first fix got wrong.**

- It knew an exception by its address, which the next one often gets. So a stream that was made in a handler closed cleanly in a later failure.
- A program that set its own `threading.excepthook` hid its threads' failures. The hook is now chained again whenever an endpoint is made.
- Any exception that a thread was handling held its drops back. From Python 3.12 an idle worker of a thread pool waits in a handler, so those streams never
  closed. Only an exception that has passed through the place of the drop counts now.
- A thread that failed lost the drops of an earlier thread with the same identifier.
- A forked child of `multiprocessing` ends by `os._exit`, and lost what it had dropped. The library now reads its status as its main thread ends.
- With a wrapper as `sys.stdout`, the interpreter's last flush failed, and turned `sys.exit(0)` into status 120 and a loss.
- A movable Rust program forgot `require_close` in a move. Without a move it lost the streams of its state at a normal end.

**Caught exceptions, and children.** Three more signs now make a Python drop a loss.

- An exception is in flight. Python hides that from a finalizer, but shows it to a trace function just afterwards, so a drop sets one for a single event.
- The drop comes from the instruction that ends a handler. Then only the frames that the exception had ended still held the stream.
- The thread, the pool's job or the task of asyncio that made the stream, or last wrote to it, has failed or been cancelled. A failure counts at the exit too.

A read that failed left its exception in a cycle, which kept the caller's dropped streams open until the collector ran. It no longer does. That was first done in a `finally`,
where an exception could replace an error that had been taken already, so that the next read had a clean end. One line now takes, raises and forgets it.
The exit also loses a stream whose `with` block another thread is still in, since it cuts that thread short.

A stream that `subprocess` is given as `stdout` does not end until the child's status is known, and any but zero is a loss, unless the program has seen it and writes on.
At first the library noticed only a `Popen` that called `fileno()` itself. It now looks at the descriptors with which `subprocess` starts each child, so the number, a duplicate, a file, a detached
socket and `pass_fds` count too. (That at first used up an iterator that was given as `pass_fds`, and the child got none of them.) The kernel tells the status of any other child only to the program's own `wait`, so the close that follows is the program's word.

Those signs at first lost three kinds of good stream. An explicit `close` after `diff` or `grep` was a loss, though the program had seen the status; it now accepts any but a signal's.
That went too far at first: it also accepted a shell's report of a signal, and the end of a wrapper's `with` passed for an explicit `close`.
An assignment of a constant just after a handler was taken for the end of `except ... as name`. And a finalizer that failed at the exit on some unrelated path lost every wrapped stream.

**Under a debugger** that sign was at first not looked for, since the debugger has the trace function. The library now borrows that for its one event, passes the event on, and puts it back.
It does so only if the tracer is a function, a method, or the frame's own: a tool in C may have left an object that means something else when it is called. This was tried with `pdb`, `coverage` and `line_profiler`.

**Still open.** An exception that the program stores and lets go later drops its frames' streams at a place like any other, and so does one in a cycle. To keep the writer's frame and
look how it ended would keep all its other objects alive too. A marker on that frame cannot tell a failure from a frame that some handled exception still refers to, and would lose
good streams. To lose every dropped stream would break programs that rely on the drop. An exception in flight is not seen under a tool such as `line_profiler`, whose tracer only C can set.
A tester also got clean ends under `pdb` on 3.13.0 after `breakpoint()`, which has not been traced and has no test, and in the very frame that starts `coverage`.
Nor is it on Python 3.10, where tracing a frame keeps its variables alive and can undo another thread's assignment.
`test_endings.py` has an expected failure for each.

**An attempt that was taken out again.** Each frame that wrote was marked, and a drop read from the memory of those that were being freed whether an exception had ended them. The exit emptied the frames of kept exceptions,
and lost what that dropped. On 3.10 and under a debugger, an exception in flight was known by a new traceback that the collector found no holder for. That caught the cases above, and broke correct programs on every version:

- A stream that was written in full was lost if an earlier task or job, which had failed or been cancelled, merely had it in reach, as after `gather(..., return_exceptions=True)`.
- So was that of a generator with a `finally` that was closed, and, on 3.10 or under a debugger, that of a second attempt while the first one's error was in a variable. The collector does not see a running frame's variables.
- To list the collector's objects at each drop held on to a tuple that another thread was still building, and `tuple(...)` then raised `SystemError` there.

An exception that holds a stream says nothing of whether its output is whole, so those signs cannot be made exact. They struck commoner programs than the bug does, which a `with` avoids. The lost streams are now among the clean ends of `test_endings.py`.

A collection that began while a thread first used the library made a drop fail with an `AttributeError`, and left its stream open. A thread's state no longer has an `__init__` to cut into.

**Tests.** `python/tests/test_endings.py`, `crates/cli/tests/clients/endings.rs`, and
`moves::closes_stay_required_after_a_move_and_the_end_closes_the_state`.

**Cost.** A stream that Python's main thread drops stays open until its next call. The libraries chain a panic hook, on tokio, `threading.excepthook`, and the method by which `subprocess` starts a child.
The saved state of a movable program has a new format in both. A Python drop takes about 60 µs longer. A child whose status is not zero though its output is whole,
as `diff`'s can be, makes its stream a loss unless `close` is called. So does an exception that was only meant to end a loop, if it drops the stream, and a finalizer
that reads or calls `fileno()` at the exit loses every stream that is still open. One that closes its output early holds the end back until it exits.

**Closed.** The cases that were left are those of a program that lives on and drops a stream, which ends a socket cleanly too. More guessing at why an object died was not tried again. Python got `Node.require_close` instead, and the tests that were expected to fail now pass with it.

**Rust's default.** A program that had not called `require_close` still passed half an output for the whole when a `?` returned. The safe rule was opt-in, and nothing told a program that lacked it.

| option | why not |
| --- | --- |
| Hold a drop back until the exit's status is known, as Python does | A server that handles the error lives on, and its streams would stay open. |
| Lose every dropped endpoint | A reader that has had enough would give its writer a loss in place of a broken pipe, which protects no output. |
| Lose only an endpoint that has been written to | An error before the first write would give a clean, empty output. |
| **Lose a dropped endpoint that may write** | Chosen. |

Programs that followed the guide call `require_close`, and are unchanged. One that ended its output by a drop now gives its reader an explicit error, and needs `close`, or one call of `close_on_drop`.
The library is not told which way a passed or inherited stream leads, so those count as writers. `driftline`'s own commands and the lab's actors abort what fails, and call `close_on_drop`.
Test: `endings::an_error_is_a_loss_unless_drops_are_to_close`, and the one after it.

**An independent test** saw that a socket still counted as a writer after `shutdown`, which is how programs on tokio end a connection. The peer has the whole output by then, so that drop is a close again: `endings::so_is_a_socket_whose_writing_was_closed`.
A reading end that was inherited or passed is still lost by a drop. To spare it, the node would have to say which way it leads.
