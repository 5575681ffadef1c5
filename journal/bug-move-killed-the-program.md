# A move killed the program

Status: fixed

**How it showed.** In four ways: an open file whose name was not UTF-8; a parent-death signal in the first process; 400 threads blocked on a FUSE input; `kill -9` of CRIU in a dump.

**Cause.** The image could not be encoded, which ended the warden. The restored process was CRIU's child. The socket to the warden filled, and `EAGAIN` failed the stage. Any death of CRIU was taken for harm.

**Fix.** Paths are encoded as bytes, and a failure to encode only refuses the move. Such a process is restored as the warden's child. Messages that do not fit wait in order. When CRIU dies, the warden holds the program again and takes CRIU's code out. A `SIGPIPE` or `SIGTRAP` that this code drew is discarded. The same follows any failed dump, since CRIU also leaves at once if the program gets a `SIGCONT`; at first that cost the stage (`signals::sigcont_in_the_middle_of_a_dump_costs_only_that_move`). Near the end of a restore the same signal makes CRIU wait for ever, which the warden now sees, and refuses the move. Both were found by sending `SIGCONT` at random to a stage that moved without pause; the moment of the second cannot be chosen, so `signals::a_restore_that_waits_for_ever_costs_only_that_move` has a stand-in for CRIU.

Random pairs of `SIGSTOP` and `SIGCONT` showed one more way, within thirty moves. CRIU, finding a process stopped that had just been continued, stopped it again with `SIGTRAP`. Both wardens now discard a `SIGTRAP` that CRIU has sent (`signals::a_trap_that_criu_takes_for_a_stop_kills_neither_copy`).

For the instants in which CRIU makes single calls inside a thread, its death still killed the process, by a trap that only a tracer expects. Each process now has a handler for that trap during a move (`warden/guard.rs`). That alone was not enough: CRIU's last call unmaps the code that makes it. So the warden traces CRIU, sees it end while it is still the tracer, and sends the threads into the handler. Afterwards it puts back their registers, their code and the access to their memory, and removes CRIU's descriptors and mapping. The test also showed that the children of a killed CRIU kept the stage from ever moving again; they are now killed too.

**Test.** `state::files_in_tmpdir_keep_their_device_and_inode_numbers_and_odd_names`, `signals::a_parent_death_signal_is_not_set_off`, `signals::a_thousand_threads_that_wait_to_read_move_and_can_be_stopped`, `state::a_program_outlives_a_criu_that_is_killed_while_it_reads_memory`. `state::a_program_outlives_a_criu_that_is_killed_at_any_moment` kills the real CRIU after each of its requests of `ptrace` in turn. It replaces a test with a stand-in, which unlike CRIU left `SIGTRAP` blocked.

**Cost.** Each move makes two more system calls in each thread and four in each process, and CRIU's signals pass through the warden. With the calls that ask for Landlock and for processor time, a move of a thousand threads took 3.2 to 3.5 s, where it had taken 1.9 to 2.7 s, on a busy machine. The stage's state has a new field. A process that is at its limit of memory, or so small that its code nowhere has the two bytes of a jump to itself, is dumped without the handler.
