# A closed detached descriptor hung its reader

Status: partly fixed. Tests: the cases "a detached …" in `test_endings.py`. Of the eleven new ones, five hung or failed in good order and four hung on a failure; the other two guard the losses.

**Found by** an independent test of [the fix that caused it](bug-a-crash-under-tls-ended-its-stream-cleanly.md).

**How it showed.** A Python program closed `os.fdopen(stream.detach())`, and no end came while the function that had detached it was in any `except`, or while threads ran on after `sys.exit(main())`. A child of `multiprocessing` that ended within 0.2 s of the close lost the stream.

**Cause.** The close is made in C, so the library sees only a hang-up. It judged that as a drop, and a drop waits for as long as any exception of that thread could be to blame.

| option | outcome |
| --- | --- |
| Wrap `open`, and hear of the close as for sockets | Not built. In `open(s.detach())` Python looks `open` up first, so every program would need the wrapper from the import on. |
| Return a subclass of `int` | Not built. It learns only when the file is freed. |
| Keep the detaching frame, and see how it ended | Not built. That keeps its variables, and so the file, alive. |
| Take every such close for clean, as 0.2.0 did | That passes half an output for whole. |
| **Blame only an exception that could have closed a file, and never wait for a handler** | Chosen. |

**Fix.** An exception closes a file by leaving its `with`, or by dropping it in the line that made it. The traceback and the code's table of handlers show both. After 0.2 s such an exception is a loss, and any other is passed over.
When the main thread ends by `SystemExit` while others run, a descriptor no longer waits for the status if it is still open, or if the call that detached it had returned. A child of `multiprocessing` that has succeeded settles its closed descriptors before it ends.

**What remains.** A function that closes the file and calls `sys.exit` itself within 0.2 s looks like one that exits inside the `with`, and Python tells nobody the status. If other threads run on, the end waits for them.
Its test, `test_a_detached_file_that_is_closed_just_before_sys_exit_ends_while_a_thread_runs_on`, is expected to fail.

**Cost.** A needless loss if, 0.2 s after a clean close, that thread is handling an exception that has left some other `with` of the functions that were running at the `detach`. The branch for Python 3.10 was not run.

## The fix guessed, and passed half an output for whole

**Found by** an independent test of it. A program made a file of a detached stream and handed it to a helper, whose `with` failed. If a `finally` then took over 0.2 s, or the helper called `sys.exit(1)` while a thread ran on, the reader got half and a clean end.

**Cause.** Only the functions that were running at the `detach` were looked at, and any later line of the main program was taken to show that no exit had closed the file.

**Fix.** Both guesses are gone. An exception that has left a `with` of any other function puts the end off until it has been handled or has ended the thread. A file that was closed within 0.2 s of the main thread's `SystemExit` waits for the status.
The cases "a detached file's with in a helper, and a slow finally" and "sys.exit(1) in a helper's with, while a thread runs on" show it.

**Cost.** Two waits are back, since a wrong end is worse: `sys.exit(main())` just after the close while threads run on, and a long handler of an exception such as `queue.Empty`, which leaves a `with` of its own.
Their cases were among the clean ones. They are now expected to fail, as `test_so_does_one_whose_function_has_returned_to_sys_exit` and `test_so_does_one_whose_thread_then_handles_an_exception_from_another_with`.
A `close` of that file in a `finally` is taken at its word, as a stream's is, also if the program crashes later.
