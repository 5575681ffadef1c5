# Under `ulimit -f` a stage's output was repeated

Status: partly fixed

**How it showed.** Under `ulimit -f 1`, a stage that had at most 10 MB to write delivered 22.5 MB. Found by running stages under each kind of limit, and comparing with bash.

**Cause.** To the kernel a FUSE output is a file, so it ends each write at the limit. The warden took such a request for the first part of a longer write, and all of that was saved.
The program was told the short count, and wrote the rest again.

**Fix.** The warden reads the thread's limit, and joins no write that would pass it (`warden/inquiry.rs`). That costs one read of `/proc` for each write that is joined.

**Test.** `whole_writes::a_limit_on_the_size_of_files_repeats_no_byte`.

## Open

A pipe has no such limit. Here a write that is longer than the limit is short, unless [the preloaded library finishes it](bug-an-output-was-no-pipe-to-some-programs.md). An output that was opened with `O_APPEND` has an offset that grows, so its writer gets `SIGXFSZ` in the end, as any writer does under a limit of 0.
The preloaded library's `open` and `fopen` leave that flag out for a pipe, which cures `>>/dev/stdout` and `tee -a /dev/stderr`, but not a static program.
Test: `callers::nor_does_it_end_a_program_that_appends_by_fopen`.
The kernel checks before FUSE is asked. Not to pass the limit on would lift it for real files too. `--buffered-writes` has real pipes.

Expected to fail: `whole_writes::nor_does_a_limit_of_zero_forbid_all_output`.
