# A move changed what the kernel held for a program

Status: partly fixed

**How it showed.** A robust mutex in a shared file was freed, and so was a `flock` that only a mapping held. A semaphore `eventfd`, a closed message queue, messages behind an empty one, a FIFO that never had a writer, `O_TMPFILE`, `MADV_WIPEONFORK`, a spent `timerfd`, root's own mounts, and sockets and linked FIFOs in `$TMPDIR` all changed or vanished.

**Cause.** CRIU and `tar` drop these in silence, and the checks let everything pass that was not known to break.

**Fix.** An expired `timerfd` is put right in the image (`warden/file_table.rs`). Each of the others refuses the move with its reason (`holdings.rs`, `uncarried.rs`, `inventory.rs`).

**Open.** A process's CPU clocks start again from zero, and files in `$TMPDIR` get a new `ctime`. The kernel lets nobody set either, and every program has the first, so neither carrying nor refusing is possible. A `flock` that only a mapping holds is unseen if the process that took it has ended, since the kernel then lists it nowhere in the stage.

**Test.** `state::what_criu_would_drop_keeps_a_program_where_it_is`, `state::roots_own_mounts_do_not_vanish`, `state::a_timerfd_that_has_expired_rings_again_only_if_it_is_periodic`. Expected to fail: `state::a_programs_processor_time_goes_on_from_where_it_was`, `state::a_file_in_tmpdir_keeps_the_time_of_its_last_change`.

**Cost.** The refusals, which docs/run.md lists. The widest is `O_TMPFILE`, which `tmpfile(3)` and Python's `TemporaryFile` use: nothing shows whether such a file could still be linked. Each move reads `smaps` once more.
