# An output was no pipe to some programs

Status: partly fixed

**Found by** an independent test of `run` and make, and the project's own list of known issues.

**How it showed.** A static Fortran program kept its prompt in a buffer, and its dialogue hung. Under `ulimit -f`, a program that made one long `write` lost the rest of it, with status 0.

**Cause.** To the kernel an output is a regular file on FUSE. The warden corrected `stat` only for inputs, and the kernel ends a write to any file at the limit.

**Fix.** The warden corrects the `stat` of outputs too. The preloaded library finishes a `write` or `writev` to a stream whose count is exactly the limit that the program began with.

**Open.** The kernel raises `SIGXFSZ` [under a limit of 0](bug-a-limit-on-file-size-repeated-output.md). `O_ASYNC` never signals: the kernel drops that flag for a FUSE file without telling its server.
To hear of it, every `fcntl` that sets flags would have to pass the warden.

**Test.** `callers::a_static_program_is_told_that_its_outputs_are_pipes` and `a_limit_on_the_size_of_files_cuts_no_write_short`. Both fail at 9078b33a.
Expected to fail: `whole_writes::nor_does_a_limit_of_zero_forbid_all_output` and `callers::a_recipes_stdin_can_signal_that_it_has_input`.

**Cost.** Each `stat` of an output waits for the warden, as stdio makes one before its first write. `files::a_warden_that_is_far_behind_misses_no_write_of_its_stage` therefore has its shell write once before the warden is stopped.
