# A move changed what the kernel held for a program

Status: partly fixed

**How it showed.** A robust mutex in a shared file was freed, and so was a `flock` that only a mapping held. A semaphore `eventfd`, a closed message queue, messages behind an empty one, a FIFO that never had a writer, `O_TMPFILE`, `MADV_WIPEONFORK`, a spent `timerfd`, root's own mounts, and sockets and linked FIFOs in `$TMPDIR` all changed or vanished.

**Cause.** CRIU and `tar` drop these in silence, and the checks let everything pass that was not known to break.

**Fix.** An expired `timerfd` is put right in the image (`warden/file_table.rs`), and the target makes an `O_TMPFILE` anew (`linkable.rs`); refusing that was tried first, and kept every user of `tmpfile(3)` from moving. Each of the others refuses the move with its reason (`holdings.rs`, `uncarried.rs`, `inventory.rs`).

A `flock` that only a mapping held was still missed if its taker had ended, since a pid namespace's list leaves those out. The warden now reads the machine's list (`lock_table.rs`), and takes a lock on a mapped file for the stage's unless its taker still shows it on a descriptor. A node in a container has no such list, and locks each mapped file for an instant instead. Files of `--same-paths` are left out: by one lock on the C library, any user could keep every stage from moving (`state::another_programs_lock_on_a_mapped_file_keeps_no_stage_from_moving`).

A process's processor time started again from zero, and files in `$TMPDIR` got a new `ctime` and birth. The kernel lets nobody set those, so the target's warden leaves notes from which the preloaded library shows the old ones (`past.rs`). That is whole for files, but for the sandboxes below, since a stage that has some moves only if the library reaches all its programs.

That fix made a sleep or a timer that is set to an absolute processor time ring late, by all that was used before the move, since the program's clock was now ahead of the kernel's. The library now gives the kernel what is left of such a deadline. A sleep on such a clock also goes on from where it was, where each move used to begin it anew (`state::deadlines_in_processor_time_are_met_after_a_move`).

It also had a seccomp sandbox kill its program, for the call with which the library reads a note. A stage that arrives with such a sandbox, which only root's can, is now shown no notes, and so sees the kernel's times for the processor and for its files (`state::the_preloaded_library_makes_no_call_that_a_moved_programs_sandbox_forbids`). A sandbox that is entered only after a move must still allow `readlinkat`, `getpid`, `gettid` and `kill` if its program asks for those times: the library could learn of the sandbox only by another call (`state::nor_one_that_a_sandbox_forbids_which_is_entered_after_a_move`, expected to fail).

**Open.** Whatever asks the kernel itself still sees the processor time start again: static and Go programs, `/proc`, `RLIMIT_CPU`, and the `timer_settime` of a program that was built for a glibc before 2.34, whose absolute processor times come late by what was used before the move. A process that is given the pid of one that has moved and ended is also shown that one's time, and the time of a child that has ended but was not yet reaped at the move is lost. No fix is possible for the kernel's count. It grows only by running, so the target would have to spin for as long as the program has ever computed, and no namespace shifts it. A seccomp filter could answer in the kernel's place, but only root's programs move with one. Every program has this count, so refusing is no cure.

**Test.** `state::what_criu_would_drop_keeps_a_program_where_it_is`, `state::a_file_made_with_o_tmpfile_can_still_be_given_a_name`, `state::roots_own_mounts_do_not_vanish`, `state::a_timerfd_that_has_expired_rings_again_only_if_it_is_periodic`. `state::a_lock_that_a_child_took_and_only_a_mapping_holds_is_kept`. For the times, `state::a_programs_processor_time_goes_on_from_where_it_was`, `state::the_time_of_threads_and_children_goes_on_too_and_is_counted_once`, `state::a_file_in_tmpdir_keeps_the_time_of_its_last_change` and `state::every_kind_of_file_in_tmpdir_keeps_its_times_until_it_is_changed`. Expected to fail: `state::the_processor_time_that_the_kernel_itself_reports_goes_on_too`.

**Cost.** The refusals, which docs/run.md lists. Each move reads `smaps` once more, and asks each thread for its time on both nodes. After a move, reading the processor time or a `stat` in `$TMPDIR` takes up to two more system calls. The stage's state has new fields.
