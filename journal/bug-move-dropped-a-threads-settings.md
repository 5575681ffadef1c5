# A move dropped what a thread had set for itself

Status: partly fixed

**How it showed.** A program set each of some forty things that the kernel keeps for a process, moved, and looked again. What `taskset`, `ionice`, `numactl` and `setarch` set was gone, and so were the slack of
its timers, `mlockall` for later memory, its choice about memory errors, its ban on writable code (`PR_SET_MDWE`), its seals on memory and the keys in its own keyrings.

**Cause.** CRIU carries none of these, and says nothing.

**Fix.** Each thread is asked for its settings, and makes them again on the target (`warden/settings.rs`). A target that cannot give one, such as a processor that it lacks, refuses the move. Keys and seals refuse it too.

**Open.** Some of the kernel's own records start afresh on the target, as its count of processor time does: the process's start time in `/proc`, its peak memory, its counts of faults and switches, and the
inode numbers of its pipes and pairs of sockets. Nobody can set those, and every process has them, so refusing is no cure. Two more changes were seen, and no fix was tried: a standard stream that is a kernel pipe gets its
usual size again, and an edge-triggered `epoll` reports once more a descriptor that is still ready.
A niceness below zero that an administrator has given a user's program, as by `renice -5`, is 0 after a move, and nothing says so. No fix was tried for that either.

**Test.** `state::what_each_thread_has_asked_of_the_kernel_for_itself_is_kept` and `state::keys_and_seals_keep_a_program_where_it_is`. Expected to fail: `state::the_kernels_other_records_of_a_process_are_kept_too`
and `state::a_priority_that_an_administrator_has_raised_is_kept`.

**Cost.** Those refusals, and about a dozen more calls by each thread in a move. The stage's state has a new field. After a move, `mlockall` locks new pages at their first use, and not before.
