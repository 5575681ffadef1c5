# A crash under TLS ended its stream cleanly

Status: fixed, but for one case. Tests: the cases "a detached …" in `test_endings.py`, and `test_an_exception_that_ends_the_with_of_a_tls_socket_loses_its_stream`.

**How it showed.** In an independent test of the libraries, a Python program died of an exception inside `with context.wrap_socket(stream)`. Its reader got two rows of five and a clean end, 20 times of 20.

**Cause.** `ssl` detaches the descriptor, and the library took its hang-up for a close at once.

**Fix.** `socket.close` now tells the library, on the closing thread, so a failed `with` is a loss and any other close is clean at once. A hang-up that nothing has told of is judged as a drop is.
To judge every hang-up so would have delayed each end under TLS by 0.2 s, and missed the servers that catch their handlers' exceptions.

**What remains.** `with open(stream.detach())` closes in C. If the exception that leaves it is caught within 0.2 s, the end is clean. Its test is expected to fail.

**Cost.** An `fstat` at each close of a socket while a stream is detached, and 0.2 s before the end after `os.close` or a file's close.

**A regression, which [has been fixed](bug-a-closed-detached-descriptor-hung-its-reader.md).** An independent test closed `os.fdopen(stream.detach())` in another thread after `sys.exit(main())`, and no end came while the process lived. The judgement looks at the thread that detached, and not at the one that closed. The same holds while the detaching function is in any `except`. And a child of `multiprocessing` that succeeded within 0.2 s of the close lost its stream, as `_close_dropped` does not settle detached descriptors. The fix was kept, since the older bug passed half an output for whole.
