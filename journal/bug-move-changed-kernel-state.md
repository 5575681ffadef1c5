# A move changed what the kernel held for a program

Status: fixed

**How it showed.** A robust mutex in a shared file was freed, and so was a `flock` that only a mapping held. A semaphore `eventfd`, a closed message queue, messages behind an empty one, a FIFO that never had a writer, `O_TMPFILE`, `MADV_WIPEONFORK`, a spent `timerfd`, root's own mounts, and sockets and linked FIFOs in `$TMPDIR` all changed or vanished.

**Cause.** CRIU and `tar` drop these in silence, and the checks let everything pass that was not known to break.

**Fix.** An expired `timerfd` is put right in the image (`warden/file_table.rs`), and the target makes an `O_TMPFILE` anew (`linkable.rs`); refusing that was tried first, and kept every user of `tmpfile(3)` from moving. Each of the others refuses the move with its reason (`holdings.rs`, `uncarried.rs`, `inventory.rs`).

A `flock` that only a mapping held was still missed if its taker had ended, since a pid namespace's list leaves those out. The warden now reads the machine's list (`lock_table.rs`), and takes a lock on a mapped file for the stage's unless its taker still shows it on a descriptor. A node in a container has no such list, and locks each mapped file for an instant instead. Files of `--same-paths` are left out: by one lock on the C library, any user could keep every stage from moving (`state::another_programs_lock_on_a_mapped_file_keeps_no_stage_from_moving`).

A process's processor time started again from zero, and files in `$TMPDIR` got a new `ctime` and birth. The kernel lets nobody set those, so the target's warden leaves notes from which the preloaded library shows the old ones (`past.rs`). That is whole for files, since a stage that has some moves only if the library reaches all its programs.

That fix made a sleep or a timer that is set to an absolute processor time ring late, by all that was used before the move, since the program's clock was now ahead of the kernel's. The library now gives the kernel what is left of such a deadline. A sleep on such a clock also goes on from where it was, where each move used to begin it anew (`state::deadlines_in_processor_time_are_met_after_a_move`).

It also had a seccomp sandbox kill its program, for the calls with which the library read a note and asked for the caller's ids. Hiding the notes from a stage that arrived with a sandbox
did nothing for one that was entered later. Now the notes are in the library's own file, which every program has mapped, and the ids come from the C library's memory. So the library makes the call that
the program asked for, and one more only to learn whether a child that came through the move has been reaped. That is `clock_gettime`, on which the C library itself may fall back at any time.
Tests, in `state::`: `the_preloaded_library_makes_no_call_that_a_moved_programs_sandbox_forbids`, `nor_one_that_a_sandbox_forbids_which_is_entered_after_a_move`, and
`a_sandbox_that_allows_only_the_programs_own_calls_changes_none_of_its_times`, which also has a child that ended before the move and is reaped after it.

A limit on processor time began anew with each move, so a program that was moved often enough never met it. Such a program now stays (`state::a_limit_on_processor_time_does_not_begin_anew`).
Lowering the limit by what was used would show in `getrlimit`, and would be inherited by children that have used nothing.

**A limit,** which the guide states. Whatever asks the kernel itself still sees the processor time start again: static and Go programs, `/proc`, and the `timer_settime` of a program that was built for a glibc before 2.34,
whose absolute processor times come late by what was used before the move. A process that is given the pid of one that has moved and ended is also shown that one's time, and a child that
is made by a bare `clone` its parent's. No fix is possible for the kernel's count:

- *It cannot be set.* No system call or file writes it, and a time namespace shifts only the monotonic clocks. It grows only by running, so each target would have to spin for as long as the program has ever computed.
- *Its readers cannot all be answered in the kernel's place.* A tracer would have to stop the program at every system call for the rest of its life. A seccomp filter would pick out the few that matter, but CRIU
  can dump a process that has one only with `CAP_SYS_ADMIN` over the whole machine, which is what running it as the user is there to avoid. Neither would reach `/proc`.
- *The programs that care cannot be told from the rest.* Every process has the count, and nothing records that one has read it, let alone that it will. Any program can open `/proc/self/stat`. To refuse
  those that could ask is to refuse all.

**Test.** `state::what_criu_would_drop_keeps_a_program_where_it_is`, `state::a_file_made_with_o_tmpfile_can_still_be_given_a_name`, `state::roots_own_mounts_do_not_vanish`, `state::a_timerfd_that_has_expired_rings_again_only_if_it_is_periodic`. `state::a_lock_that_a_child_took_and_only_a_mapping_holds_is_kept`. For the times, `state::a_programs_processor_time_goes_on_from_where_it_was`, `state::the_time_of_threads_and_children_goes_on_too_and_is_counted_once`, `state::a_file_in_tmpdir_keeps_the_time_of_its_last_change` and `state::every_kind_of_file_in_tmpdir_keeps_its_times_until_it_is_changed`. For the limit: `state::the_processor_time_that_the_kernel_itself_reports_begins_anew`.

**Cost.** The refusals, which docs/run.md lists. Each move reads `smaps` once more, and asks each thread for its time on both nodes. Each program maps 2 MiB more, which takes no memory until it holds notes. A stage with about 65,000 files in `$TMPDIR` stays. The stage's state has new fields.

A program with a seccomp sandbox has since [ceased to move](bug-a-pid-file-excludes-no-other-stage.md#an-independent-test), so the tests of that now enter it after their moves. The first two named above have become one.
