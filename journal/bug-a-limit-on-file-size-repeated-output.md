# Under `ulimit -f` a stage's output was repeated

Status: partly fixed

**How it showed.** Under `ulimit -f 1`, a stage that had at most 10 MB to write delivered 22.5 MB. Found by running stages under each kind of limit, and comparing with bash.

**Cause.** To the kernel a FUSE output is a file, so it ends each write at the limit. The warden took such a request for the first part of a longer write, and all of that was saved.
The program was told the short count, and wrote the rest again.

**Fix.** The warden reads the thread's limit, and joins no write that would pass it (`warden/inquiry.rs`). That costs one read of `/proc` for each write that is joined.

**Test.** `whole_writes::a_limit_on_the_size_of_files_repeats_no_byte`.

## The limit is not for pipes

A write that was longer than the limit was short, unless [the preloaded library finished it](bug-an-output-was-no-pipe-to-some-programs.md), so a static program that did not look lost the rest.
An output with `O_APPEND` had an offset that grew, so its writer got `SIGXFSZ` in the end. The library's `open` and `fopen` leave that flag out, which did not help a static program, or one that uses `fcntl`.

The warden now stops a thread as such a write returns, and has it write the rest, as it does for a pipe's write that a move has cut. It also asks for the file's size then, which takes the offset back to zero.
At first it missed a write that a move has made again: `short_writes::nor_for_an_appending_write_that_a_move_has_met`.
To put the whole count into the thread's register was rejected: if the thread could not be traced, its bytes would be repeated.

Tests: `short_writes::a_limit_on_the_size_of_files_is_not_for_a_static_programs_output` and `callers::nor_does_it_end_a_program_that_appends_by_fopen`.

**Cost.** Under a limit, each write of 256 bytes or more asks the warden, as does each that appends. Without one, an appending write does so if another thread made the last.

## Open

Under a limit of 0, the first write raises `SIGXFSZ`. The kernel compares a regular file's offset with the limit before FUSE is asked, and no offset is below 0.
A limit of 1 in its place would let a byte into each real file. To undo the signal would take tracing every process for all its life. `--buffered-writes` has real pipes.

Expected to fail: `whole_writes::nor_does_a_limit_of_zero_forbid_all_output`.
