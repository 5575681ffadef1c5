# A worker's temporary files were destroyed

Status: partly fixed

**Found by** an independent test of `run` and make.

**How it showed.** A worker stored an upload by Python's `tempfile`, and told its client so. The file was gone when the connection ended, even where `/tmp` was shared.

**Cause.** If its caller had no `TMPDIR`, a worker was planned as a program that has asked for a directory of its own.

**Fix.** `serve` reads the command as `run` does. Unless that counts on a `$TMPDIR`, the worker has the caller's directory where that is shared. Elsewhere its files are kept in `/var/tmp`, as a job's are.

**Test.** `serve::a_workers_temporary_files_are_in_the_callers_directory_or_else_are_kept`, which fails without the fix.

**Cost.** A worker that leaks temporary files fills `/var/tmp`, as it would `/tmp` under any other server.

**Open.** Where `/tmp` is not shared, a later connection does not find such a file, and nothing says so. It may be served on another machine, so no directory of one would do.
Expected to fail: `serve::a_later_connection_finds_them`.

A second independent test found that a worker which names `TMPDIR` in some other way, as by `os.environ.get`, still counted as having asked for its own, and lost its files.
They are now kept in `/var/tmp` too: `serve::the_files_of_a_worker_that_only_looks_for_tmpdir_are_kept`, which fails without the fix.
It does not get the caller's directory, since such a program may count on its own, as earlier releases promised, and empty that.
Expected to fail: `serve::a_worker_that_only_looks_for_tmpdir_has_the_callers`.
