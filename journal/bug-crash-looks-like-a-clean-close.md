# A library program's crash looked like a clean close

Status: partly fixed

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

**Still open.** A child, a file or an `ssl` socket that holds a `fileno()` closes it in the same way whether it succeeds or fails, and the kernel does not say which.
A stream that an exception drops is closed if the exception is caught, as a thread pool does, and its thread goes on. Python hides an exception in flight from
finalizers, and to lose every dropped stream would break programs that rely on the drop. `test_endings.py` has an expected failure for each.

**Tests.** `python/tests/test_endings.py`, `crates/cli/tests/clients/endings.rs`, and
`moves::closes_stay_required_after_a_move_and_the_end_closes_the_state`.

**Cost.** A stream that Python's main thread drops stays open until its next call. The libraries chain a panic hook, on tokio, and `threading.excepthook`.
The saved state of a movable program has a new format in both.
