# A move dropped what a thread had set for itself

Status: partly fixed

**How it showed.** A program set each of some forty things that the kernel keeps for a process, moved, and looked again. What `taskset`, `ionice`, `numactl` and `setarch` set was gone, and so were the slack of
its timers, `mlockall` for later memory, its choice about memory errors, its ban on writable code (`PR_SET_MDWE`), its seals on memory and the keys in its own keyrings.

**Cause.** CRIU carries none of these, and says nothing.

**Fix.** Each thread is asked for its settings, and makes them again on the target (`warden/settings.rs`). A target that cannot give one, such as a processor that it lacks, refuses the move. Keys and seals refuse it too.

A niceness below zero that an administrator had given a user's program was 0 after a move. It is now one of those settings, so the target refuses the move. To let its warden raise the priority would give
that to every node's key. A standard stream that is a kernel pipe had its usual size again. The size now moves with its contents, within the target's `fs.pipe-max-size`.

**Open.** Some of the kernel's own records start afresh on the target, and an edge-triggered `epoll` reports once more a descriptor that is still ready.

**Test.** In `state::`: `what_each_thread_has_asked_of_the_kernel_for_itself_is_kept`, `keys_and_seals_keep_a_program_where_it_is`, `a_priority_that_an_administrator_has_raised_is_kept`
and `a_standard_stream_keeps_the_size_that_it_was_given`. Expected to fail: `the_kernels_other_records_of_a_process_are_kept_too`.

**Cost.** Those refusals, and about a dozen more calls by each thread in a move. The stage's state has a new field. After a move, `mlockall` locks new pages at their first use, and not before.
