# A move killed the program

Status: partly fixed

**How it showed.** In four ways: an open file whose name was not UTF-8; a parent-death signal in the first process; 400 threads blocked on a FUSE input; `kill -9` of CRIU in a dump.

**Cause.** The image could not be encoded, which ended the warden. The restored process was CRIU's child. The socket to the warden filled, and `EAGAIN` failed the stage. Any death of CRIU was taken for harm.

**Fix.** Paths are encoded as bytes, and a failure to encode only refuses the move. Such a process is restored as the warden's child. Messages that do not fit wait in order. When CRIU dies, its code leaves the program by itself; the program goes on if every thread is back where it was parked, and its code is as before. A `SIGPIPE` or `SIGTRAP` that this code drew is discarded. The same follows any failed dump, since CRIU also leaves at once if the program gets a `SIGCONT`; at first that cost the stage (`signals::sigcont_in_the_middle_of_a_dump_costs_only_that_move`). Near the end of a restore the same signal makes CRIU wait for ever, which the warden now sees, and refuses the move. Both were found by sending `SIGCONT` at random to a stage that moved without pause; the moment of the second cannot be chosen, so `signals::a_restore_that_waits_for_ever_costs_only_that_move` has a stand-in for CRIU.

Random pairs of `SIGSTOP` and `SIGCONT` showed one more way, within thirty moves. CRIU, finding a process stopped that had just been continued, stopped it again with `SIGTRAP`. Both wardens now discard a `SIGTRAP` that CRIU has sent (`signals::a_trap_that_criu_takes_for_a_stop_kills_neither_copy`).

For the instants in which CRIU makes single calls inside a thread, its death still kills that process, by a trap that only a tracer can catch. No fix is possible from outside CRIU, as a thread has one tracer. The stage then fails loudly.

**Test.** `state::files_in_tmpdir_keep_their_device_and_inode_numbers_and_odd_names`, `signals::a_parent_death_signal_is_not_set_off`, `signals::a_thousand_threads_that_wait_to_read_move_and_can_be_stopped`, `state::a_program_outlives_a_criu_that_is_killed_while_it_reads_memory`. `state::a_program_outlives_a_criu_that_is_killed_at_any_moment` is expected to fail.

**Cost.** A dead CRIU may leave a small mapping or a descriptor behind.
