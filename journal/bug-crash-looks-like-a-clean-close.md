# A library program's crash looked like a clean close

Status: fixed

**How it showed.** Half an answer had a clean end after a Python exception or failing `sys.exit`, a panic on tokio, or a Rust `main` that returned an error. So had a
child's input that was cut short, a connection that was accepted ahead and never taken, and the output of a `spawn` that was refused.

**Cause.** Every drop closed, and so did the exit, unless something had been seen to go wrong.

**Fix, in Python.** A dropped stream waits until its thread is seen to go on. A close that comes from a finalizer is a drop, and one from a `with` that an exception is
leaving is an abort, whatever wraps the stream. Python hides the status of a `SystemExit`, and to wrap `sys.exit` would miss `raise SystemExit`. So the last byte of
the `Exit` frame is the status itself, which glibc's `on_exit` supplies: any other than zero leaves the frame incomplete.

**Fix, in Rust.** A drop is a loss while the thread that joined the node panics, or the runtime shuts down. The exit waits until what is to be lost has been.
An error that leaves `main` cannot be seen by a drop, so `Node::require_close` makes every drop a loss, and the guide and the examples use it.

A child or an `ssl` socket that holds a `fileno()` closes it in the same way whether it succeeds or fails, so the program has to `abort` for it.

**Tests.** `python/tests/test_endings.py` and `crates/cli/tests/clients/endings.rs`.

**Cost.** A stream that Python's main thread drops stays open until its next call. The libraries chain a panic hook, on tokio, and `threading.excepthook`.
The saved state of a movable program has a new format in both.
